//! What `disk import` makes of other formats, and what `disk export` does to its target.

use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};
use std::time::Duration;

use kelpie_node_api::IoError;

use crate::Rig;

impl Rig {
    /// With the file `raw`: a sparse image of 40 MiB and a bit, with more data than one batch takes.
    pub fn with_image() -> Self {
        let rig = Self::new();
        let (file, mut data) = (fs::File::create(rig.path("raw")).unwrap(), vec![0; 1 << 16]);
        for mib in (0..10).chain(30..40) {
            fastrand::Rng::with_seed(mib).fill(&mut data);
            file.write_all_at(&data, (mib << 20) + 8192).unwrap();
        }
        file.set_len((40 << 20) + 4096).unwrap();
        rig
    }

    fn with_disk() -> Self {
        let rig = Self::with_image();
        rig.run(0, "disk import raw a");
        rig
    }

    fn script(&self, script: &str) -> Command {
        let mut command = Command::new("unshare");
        let script = format!("kelpie() {{ '{}' \"$@\"; }}\n{script}", env!("CARGO_BIN_EXE_kelpie"));
        command.args(rustix::process::geteuid().is_root().then_some("--fork").or(Some("--map-root-user")));
        command.args(["--mount", "bash", "-eo", "pipefail", "-c", &script]).current_dir(&self.dir);
        command.env("KELPIE_API", &self.address).env("KELPIE_SECRET_FILE", self.path("secret"));
        command
    }

    /// Runs commands with mounts of their own, checks the exit status, and returns stderr.
    #[track_caller]
    pub fn shell(&self, code: i32, script: &str) -> String {
        let output = self.script(script).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(output.status.code(), Some(code), "{script}: {said}");
        said
    }

    fn files(&self) -> Vec<String> {
        let name = |entry: std::io::Result<fs::DirEntry>| entry.unwrap().file_name().into_string().unwrap();
        let mut names: Vec<_> = fs::read_dir(&self.dir).unwrap().map(name).collect();
        names.sort();
        names
    }
}

#[test]
fn images_are_converted_and_unpacked_from_files_and_pipes() {
    let rig = Rig::with_image();
    let convert = |format| format!("qemu-img convert -f raw -O {format} raw image");
    for (recipe, suffix) in [
        ("cp raw image".into(), "raw"),
        (convert("qcow2"), "qcow2"),
        (convert("qcow2 -c -o compat=0.10"), "qcow2"),
        (convert("vmdk"), "vmdk"),
        (convert("vhdx"), "vhdx"),
        (convert("vdi"), "vdi"),
        (convert("vpc -o force_size=on"), "vhd"),
        (convert("vpc -o force_size=on,subformat=fixed"), "vhd"),
        ("(head -c 1M raw | gzip -1; tail -c +1048577 raw | gzip -1) >image".into(), "gz"),
        ("xz -0 <raw >image".into(), "raw.xz"),
        ("zstd <raw >image".into(), "zst"),
        ("bzip2 -1 <raw >image".into(), "bz2"),
        ("tar --sparse -czf image raw".into(), "tar.gz"),
        ("tar --format=v7 -cf image raw".into(), "tar"),
        (convert("qcow2") + "; xz -0 image; mv image.xz image", "qcow2.xz"),
        (
            convert("vmdk -o subformat=streamOptimized")
                + "; mv image d.vmdk; echo '<?xml' >d.ovf; echo >d.mf; tar -cf image d.ovf d.vmdk d.mf",
            "ova",
        ),
    ] {
        rig.shell(0, &format!("rm -f image image.*; {recipe}; ln image image.{suffix}"));
        for import in [
            format!("kelpie disk import image.{suffix} a"),
            format!("cat image | kelpie disk import - a --format {suffix} --size $(stat -c %s raw)"),
        ] {
            rig.shell(
                0,
                &format!("# {recipe}\n{import}; kelpie disk export a - | cmp - raw; kelpie disk delete a"),
            );
        }
    }
}

/// QEMU rounds a VHD's size up to its geometry. Other makers round the geometry down, and a GPT's copy is in the difference.
#[test]
fn a_vhd_keeps_the_sectors_beyond_its_geometry_whoever_made_it() {
    let rig = Rig::with_image();
    rig.shell(0, "printf %4096s end >>raw; qemu-img convert -f raw -O vpc -o force_size=on raw image");
    let mut image = fs::read(rig.path("image")).unwrap();
    for maker in [b"vbox", b"wa\0\0", b"vpc "] {
        for start in [0, image.len() - 512] {
            let footer = &mut image[start..][..512];
            footer[28..32].copy_from_slice(maker);
            // 602 cylinders, 8 heads and 17 sectors.
            footer[56..60].copy_from_slice(&[2, 90, 8, 17]);
            footer[64..68].fill(0);
            let checksum = !footer.iter().map(|&byte| u32::from(byte)).sum::<u32>();
            footer[64..68].copy_from_slice(&checksum.to_be_bytes());
        }
        fs::write(rig.path("image"), &image).unwrap();
        rig.shell(0, "kelpie disk import image a --format vhd; kelpie disk export a - | cmp - raw; kelpie disk delete a");
    }
}

/// The change comes from a stand-in for `qemu-img`, so it is certain to fall between the file's opening and its end.
#[test]
fn a_file_that_changes_while_it_is_imported_is_refused() {
    let rig = Rig::with_image();
    for change in ["head -c 64K raw >>image", "printf x | dd of=image bs=1 seek=400000 conv=notrunc"] {
        let said = rig.shell(
            1,
            &format!(
                r#"qemu-img convert -O qcow2 raw image; touch -d yesterday image; mkdir -p bin
                   printf '#!/bin/sh\n%s\nexec %s "$@"\n' '{change}' $(command -v qemu-img) >bin/qemu-img
                   chmod +x bin/qemu-img; PATH=$PWD/bin:$PATH kelpie disk import image a --format qcow2"#
            ),
        );
        assert!(said.contains("changed while it was read"), "{change}: {said}");
        assert!(rig.node.state().disks.is_empty(), "{change}");
    }
}

#[test]
fn format_raw_takes_the_bytes_as_they_are() {
    Rig::with_image().shell(
        0,
        "qemu-img convert -O qcow2 raw image; qemu-img convert -O vpc -o subformat=fixed raw fixed
         truncate -s %512 image
         kelpie disk import image a --format raw; kelpie disk export a - | cmp - image
         kelpie disk import <(cat fixed) b --format raw --size $(stat -c %s fixed); kelpie disk export b - | cmp - fixed",
    );
}

#[test]
fn a_guests_bytes_inside_a_container_are_not_unpacked_again() {
    Rig::with_image().shell(
        0,
        "gzip <raw >inner; truncate -s %512 inner; qemu-img convert -f raw -O qcow2 inner image
         kelpie disk import image a --format qcow2; kelpie disk export a - | cmp - inner",
    );
}

#[test]
fn an_image_that_cannot_be_read_whole_is_refused_by_name_and_leaves_no_disk() {
    let rig = Rig::with_image();
    for (recipe, format, words) in [
        ("qemu-img convert -O qed raw image", "auto", "QED"),
        ("qemu-img convert -O parallels raw image", "auto", "Parallels"),
        (r"printf 'PK\3\4' | cat - raw >image", "auto", "zip"),
        (r"printf '\4\42\115\30' | cat - raw | gzip >image", "gz", "lz4"),
        // Bugs 4373 and 4374.
        (r"(cat raw; printf 'koly\0\0\0\4\0\0\2\0'; head -c 500 /dev/zero) >image", "auto", "DMG"),
        (r"printf 'EVF\t\r\n\377\0' | cat - raw >image", "auto", "EWF"),
        (
            r"qemu-img create -q -f vhdx image 8M; printf '\2' | dd of=image bs=1 seek=$((0x310004)) conv=notrunc",
            "vhdx",
            "needs its parent",
        ),
        ("xz -0 --format=lzma <raw >image", "auto", "lzma"),
        ("echo '<!DOCTYPE html><title>404</title>' >image", "auto", "web page"),
        // These lack the first table, and all but one entry of the second.
        ("qemu-img convert -O qcow2 raw image; truncate -s 192K image", "qcow2", "end is missing"),
        (
            "(head -c 1M /dev/zero; cat raw) >other; qemu-img convert -O qcow2 other image; truncate -s 262152 image",
            "qcow2",
            "end is missing",
        ),
        ("cp raw other; tar -cf image raw other", "tar", "several disks"),
        ("ln -sf secret link; tar -cf image link", "tar", "no disk"),
        ("tar -cf image raw; truncate -s 35M image", "tar", "end of file"),
        ("gzip <raw >image; truncate -s -100 image", "gz", "can't read image"),
        ("zstd <raw >image; truncate -s -100 image", "zst", "can't read image"),
        ("xz -0 <raw >image; truncate -s -100 image", "xz", "can't read image"),
        ("qemu-img convert -O qcow2 raw image; truncate -s 1M image", "qcow2", "qcow2"),
        ("qemu-img convert -O vmdk raw image; truncate -s 1M image", "vmdk", "vmdk"),
        ("qemu-img convert -O vdi raw image; truncate -s 9M image", "vdi", "vdi"),
        ("qemu-img convert -O vhdx raw image; truncate -s 20M image", "vhdx", "vhdx"),
        ("qemu-img convert -O vpc raw image; truncate -s 9M image", "vhd", "vhd"),
        ("gzip <raw | gzip | gzip | gzip | gzip >image", "gz.gz.gz.gz.gz", "packed more than"),
        ("gzip </dev/null >image", "gz", "multiple of 512"),
    ] {
        let said =
            rig.shell(1, &format!("rm -f image; {recipe}; kelpie disk import image a --format {format}"));
        assert!(said.contains(words), "{recipe}: {said}");
        assert!(rig.node.state().disks.is_empty(), "{recipe}");
    }
}

/// Bug 4373.
#[test]
fn unknown_bytes_under_an_unknown_suffix_are_raw_only_if_that_is_said() {
    let rig = Rig::new();
    rig.shell(0, "head -c 64K /dev/urandom | cat <(head -c 2K /dev/zero) - >vm.tib; gzip -k vm.tib");
    for (file, format) in [("vm.tib", "raw"), ("vm.tib.gz", "raw.gzip")] {
        let said = rig.shell(1, &format!("kelpie disk import {file} a"));
        assert!(
            said.contains(".tib is no format") && said.contains(&format!("`--format {format}`")),
            "{said}"
        );
        rig.shell(0, &format!("kelpie disk import {file} {format} --format {format}"));
    }
    rig.shell(0, "for name in vm.img vm-1.2 vm; do cp vm.tib $name; kelpie disk import $name $name; done");
}

/// The file that each names becomes a FIFO, so opening it would fail in another way, or hang.
#[test]
fn an_image_never_has_another_file_opened() {
    let rig = Rig::with_image();
    let descriptor =
        r#"printf 'CID=1\nparentCID=ffffffff\ncreateType="monolithicFlat"\nRW 8 FLAT "%s" 0\n' $PWD/private"#;
    for recipe in [
        "qemu-img create -f qcow2 -b $PWD/private -F raw image".into(),
        "qemu-img create -f qcow2 -o data_file=$PWD/private,data_file_raw=on image 1M".into(),
        "qemu-img create -f vmdk private 1M; qemu-img create -f vmdk -b $PWD/private -F vmdk image".into(),
        "qemu-img create -f qed -b $PWD/private -F raw image".into(),
        "qemu-img create -f vmdk -o subformat=twoGbMaxExtentSparse x 1M; mv x-s001 image".into(),
        format!("(echo '# Disk DescriptorFile'; {descriptor}) >image"),
        format!(r"printf 'KDMV\1%23s\1' | tr ' ' '\0' >image; truncate -s 512 image; {descriptor} >>image"),
    ] {
        rig.shell(0, &format!("rm -f image private; cp raw private; {recipe}; rm private; mkfifo private"));
        for import in [
            "kelpie disk import image a --format packed",
            "gzip <image >packed; kelpie disk import packed a --format $f.gz",
        ] {
            let format = if recipe.contains("qcow2") { "qcow2" } else { "vmdk" };
            let said = rig.shell(1, &import.replace("$f", format));
            assert!(said.contains("other files") || said.contains("QED"), "{recipe}: {said}");
        }
    }
}

#[test]
fn an_export_through_links_replaces_the_file_and_keeps_what_belongs_to_it() {
    let rig = Rig::with_disk();
    rig.shell(0, "mkdir d; echo old >d/backup; chmod 4646 d/backup; ln -s backup d/near; ln -s d/near far");
    rig.shell(0, "ln -s d/new dangling; chown 1234:5678 d/backup 2>/dev/null || true");
    xattr::set(rig.path("d/backup"), "user.note", b"kept").unwrap();
    let before = fs::metadata(rig.path("d/backup")).unwrap();
    rig.run(0, "disk export a far");
    rig.run(0, "disk export a dangling");
    rig.shell(0, "test -L far -a -L d/near -a -L dangling; cmp raw d/backup; cmp raw d/new");
    let after = fs::metadata(rig.path("d/backup")).unwrap();
    assert_eq!((after.mode(), after.uid(), after.gid()), (before.mode(), before.uid(), before.gid()));
    assert_eq!(xattr::get(rig.path("d/backup"), "user.note").unwrap().unwrap(), b"kept");
    assert!(after.blocks() * 512 < 4 << 20, "it isn't sparse");
}

#[test]
fn an_export_that_cannot_succeed_is_refused_before_anything_is_read() {
    let rig = Rig::with_disk();
    rig.node.state().read_failure = Some(IoError::TimedOut);
    for (set_up, words) in [
        ("ln d/old d/other", "hard links"),
        ("cp d/old d/other; mount --bind d/other d/old", "mount point"),
        ("mount -o remount,ro d", "Read-only"),
        ("mount -o remount,size=1m d", "there is room for"),
        ("trap '' XFSZ; ulimit -f 2048", "too large"),
    ] {
        let said = rig.shell(
            0,
            &format!(
                "mkdir -p d; mount -t tmpfs d d; echo precious >d/old; ln -sf d/old link; {set_up}
                 before=$(ls -A d); status=0; kelpie disk export a link || status=$?
                 test $status = 1; grep -qx precious d/old; test \"$(ls -A d)\" = \"$before\""
            ),
        );
        assert!(said.contains(words), "{set_up}: {said}");
    }
    for (target, words) in [("d", "directory"), ("none/", "directory"), ("none/file", "No such file")] {
        assert!(rig.run(1, &format!("disk export a {target}")).contains(words), "{target}");
    }
}

#[test]
fn an_export_that_is_killed_leaves_the_old_file_or_the_new_and_nothing_else() {
    let rig = Rig::with_disk();
    let (image, mut interrupted) = (fs::read(rig.path("raw")).unwrap(), 0);
    fs::write(rig.path("backup"), "precious").unwrap();
    let files = rig.files();
    for millis in 0..40 {
        fs::write(rig.path("backup"), "precious").unwrap();
        let mut export = rig.command("disk export a backup").stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(millis));
        export.kill().and_then(|()| export.wait()).unwrap();
        let backup = fs::read(rig.path("backup")).unwrap();
        assert!(backup == b"precious" || backup == image);
        interrupted += usize::from(backup != image);
        // Between the link and the rename there is a second name, but only for the whole file.
        let is_whole = |name: &String| fs::read(rig.path(name)).unwrap() == image;
        assert!(rig.files().iter().all(|name| files.contains(name) || is_whole(name)));
    }
    assert!(interrupted > 0);
    fs::write(rig.path(".kelpie-export-abandoned"), "part").unwrap();
    rig.run(0, "disk export a backup");
    assert_eq!(rig.files(), files);
}

#[test]
fn a_device_is_not_touched_unless_the_whole_disk_fits_and_can_be_read() {
    let rig = Rig::with_disk();
    if !rig.script("losetup --find").output().unwrap().status.success()
        || !rustix::process::geteuid().is_root()
    {
        return eprintln!("SKIPPED: loop devices need root");
    }
    let onto_device = |code, size, check| {
        let script = format!(
            "(yes || true) | head -c {size} >old; cp old backing; device=$(losetup --find --show backing)
             trap 'losetup -d $device' EXIT; status=0; kelpie disk export a $device || status=$?
             test $status = {code}; {check}"
        );
        rig.shell(0, &script)
    };
    assert!(onto_device(1, "8M", "cmp old $device").contains("there is room for 8M"));
    let without_a_spool = "cp old $device; ! TMPDIR=missing kelpie disk export a $device; cmp old $device";
    assert!(onto_device(0, "48M", without_a_spool).contains("TMPDIR chooses the folder"));
    onto_device(0, "48M", "cmp -n $(stat -c %s raw) raw $device");
    // Bug 2076.
    let with_a_hangup = concat!(
        "cp old $device; mkfifo said; '",
        env!("CARGO_BIN_EXE_kelpie"),
        "' disk export a $device 2>said &
         grep -q Overwriting said; kill -HUP $! || true; wait $!; cmp -n $(stat -c %s raw) raw $device"
    );
    onto_device(0, "48M", with_a_hangup);
    rig.node.state().read_failure = Some(IoError::TimedOut);
    onto_device(1, "48M", "cmp old $device");
}

/// A node ends a transfer that has been idle for two minutes.
#[test]
fn the_other_end_of_a_pipe_may_pause_for_longer_than_a_transfer_may_be_idle() {
    let rig = Rig::with_disk();
    let import = "(head -c 35M raw; sleep 125; tail -c +36700161 raw) | kelpie disk import - b --size $(stat -c %s raw)
                  kelpie disk export b - | cmp - raw";
    let mut import = rig.script(import).spawn().unwrap();
    let mut export = rig.command("disk export a -").stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(125));
    let mut copy = Vec::new();
    export.stdout.take().unwrap().read_to_end(&mut copy).unwrap();
    assert!(export.wait().unwrap().success() && copy == fs::read(rig.path("raw")).unwrap());
    assert!(import.wait().unwrap().success());
}

/// Bug 1148.
#[test]
fn an_import_by_a_token_with_a_prefix_is_flattened() {
    let rig = Rig::with_image();
    let issued = rig.json("token create shop --role disk-manager --prefix shop- --json");
    rig.shell(0, &format!("KELPIE_TOKEN={} kelpie disk import raw shop-a", issued["token"]));
    assert!(rig.json("disk show shop-a --json")["parent"].is_null(), "it wasn't flattened");
}
