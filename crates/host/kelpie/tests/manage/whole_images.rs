//! An import is the whole image and no other, or it is refused with the cause.

use std::fs;

use crate::Rig;

impl Rig {
    #[track_caller]
    fn refuses(&self, recipe: &str, format: &str, words: &str) {
        self.shell(0, &format!("rm -f image; {recipe}"));
        for source in ["image", "<(cat image) --size $(stat -c %s image)"] {
            // The size is right only for a raw one, and a packed one has a fault that comes first.
            let said =
                self.shell(1, &format!("# {recipe:?}\nkelpie disk import {source} a --format {format}"));
            assert!(said.contains(words), "{recipe}: {said}");
            assert!(self.node.state().disks.is_empty(), "{recipe}");
        }
    }

    #[track_caller]
    fn imports_as(&self, format: &str, expected: &str) {
        for source in ["image".into(), format!("<(cat image) --size $(stat -c %s {expected})")] {
            let compare = format!("kelpie disk export a - | cmp - {expected}; kelpie disk delete a");
            self.shell(0, &format!("kelpie disk import {source} a --format {format}; {compare}"));
        }
    }

    /// With the file `raw`, of 1 MiB, which compresses a little.
    fn with_small_image() -> Self {
        let (rig, mut random) = (Self::new(), fastrand::Rng::with_seed(1));
        fs::write(rig.path("raw"), Vec::from_iter((0..1 << 20).map(|_| random.u8(..64)))).unwrap();
        rig
    }
}

/// Bug 1782.
#[test]
fn nothing_is_unpacked_unless_the_flag_or_the_name_says_so() {
    let rig = Rig::with_small_image();
    let convert = |format| format!("qemu-img convert -f raw -O {format} raw image");
    for (recipe, format) in [
        ("tar -cf image raw".into(), "tar"),
        ("gzip <raw >image".into(), "gzip"),
        ("xz -0 <raw >image".into(), "xz"),
        ("zstd <raw >image".into(), "zstd"),
        ("bzip2 -1 <raw >image".into(), "bzip2"),
        (convert("qcow2"), "qcow2"),
        (convert("qcow2 -c"), "qcow2"),
        (convert("vmdk"), "vmdk"),
        (convert("vmdk -o subformat=streamOptimized"), "vmdk"),
        (convert("vhdx -o block_size=1M"), "vhdx"),
        (convert("vdi"), "vdi"),
        (convert("vpc -o force_size=on"), "vhd"),
    ] {
        let advice = format!("`--format {format}`");
        rig.refuses(&recipe, "auto", &advice);
        rig.refuses(&format!("{recipe}; truncate -s 15M image; cat raw >>image"), "auto", "`--format raw`");
        rig.refuses(&format!("{recipe}; truncate -s 16M image"), "auto", &advice);
        rig.imports_as("raw", "image");
        rig.imports_as(format, "raw");
        rig.shell(0, "kelpie disk import image a --format packed; kelpie disk export a - | cmp - raw; kelpie disk delete a");
    }
    rig.refuses(&convert("vpc -o subformat=fixed,force_size=on"), "auto", "`--format vhd`");
    rig.imports_as("raw", "image");
    rig.imports_as("vhd", "raw");
}

/// Bug 1782.
#[test]
fn a_disk_that_is_exactly_a_container_comes_back_as_it_was_or_is_refused() {
    let rig = Rig::with_small_image();
    for format in ["qcow2", "vpc -o subformat=fixed,force_size=on"] {
        rig.shell(
            0,
            &format!("qemu-img convert -O {format} raw inner; kelpie disk import inner a --format raw"),
        );
        for (import, way_out) in [
            ("kelpie disk export a a.img; kelpie disk import a.img b", "raw"),
            (
                "kelpie disk export a - | cat >copy; cat copy | kelpie disk import - b --size $(stat -c %s inner)",
                "raw",
            ),
            ("kelpie disk export a - | gzip >a.raw.gz; kelpie disk import a.raw.gz b", "raw.gzip"),
            ("tar -cf - a.img | xz -0 >a.txz; kelpie disk import a.txz b", "raw.tar.xz"),
        ] {
            let said = rig.shell(0, &format!("status=0; {{ {import}; }} || status=$?; test $status != 0"));
            assert!(said.contains(&format!("`--format {way_out}`")), "{import}: {said}");
            rig.shell(
                0,
                &format!(
                    "{import} --format {way_out}; kelpie disk export b - | cmp - inner; kelpie disk delete b"
                ),
            );
        }
        rig.run(0, "disk delete a");
    }
}

/// Bug 1782. The footer is the maker's, and the header is the guest's.
#[test]
fn a_fixed_vhd_is_not_taken_for_the_container_that_its_guest_wrote() {
    let rig = Rig::with_small_image();
    for inner in ["vpc -o force_size=on", "qcow2"] {
        rig.shell(0, &format!("qemu-img convert -O {inner} raw inner; truncate -s 4M inner"));
        rig.shell(0, "qemu-img convert -f raw -O vpc -o subformat=fixed,force_size=on inner image");
        rig.imports_as("vhd", "inner");
    }
}

/// Bug 3200.
#[test]
fn packed_does_not_choose_between_a_header_and_a_footer() {
    let rig = Rig::with_small_image();
    for (inner, format) in [("qemu-img convert -O qcow2 raw inner", "qcow2"), ("tar -cf inner raw", "tar")] {
        let recipe = format!(
            "{inner}; truncate -s 4M inner; qemu-img convert -f raw -O vpc -o subformat=fixed,force_size=on inner image"
        );
        rig.refuses(&recipe, "packed", &format!("`--format {format}` or `--format vhd`"));
        rig.imports_as("vhd", "inner");
    }
}

/// Bug 3201. A bare `--format raw` would make a disk of the compressed bytes.
#[test]
fn advice_to_take_a_disk_as_raw_keeps_the_layers_around_it() {
    let rig = Rig::with_small_image();
    for (inner, format) in [
        ("printf 'PK\\3\\4' | cat - raw >inner; truncate -s 1M inner", "gz"),
        ("qemu-img convert -O vpc raw vhd; tail -c 512 vhd | cat raw - >inner", "gz"),
        ("cp raw inner", "vhd.gz"),
        ("tar -cf inner raw vhd", "tar.gz"),
        ("gzip <raw | cat - raw >inner; truncate -s 1M inner", "gz.gz"),
        ("gzip <raw >inner; truncate -s 1M inner; cat raw >>inner", "gz.gz"),
    ] {
        rig.shell(0, &format!("{inner}; gzip <inner >image"));
        let said = rig.shell(1, &format!("kelpie disk import image a --format {format}"));
        assert!(said.contains("`--format raw.gzip`"), "{inner}: {said}");
        rig.imports_as("raw.gzip", "inner");
    }
}

/// Bug 1782.
#[test]
fn an_export_is_refused_a_name_that_an_import_would_unpack() {
    let rig = Rig::with_small_image();
    rig.shell(0, "kelpie disk import raw a; echo precious >old.vmdk; ln -s old.vmdk link");
    for target in ["a.qcow2", "a.VHD", "a.raw.gz", "a.ova", "old.vmdk", "link", "- >>old.vmdk"] {
        let said = rig.shell(1, &format!("kelpie disk export a {target}"));
        assert!(said.contains("an export is a raw image"), "{target}: {said}");
    }
    rig.shell(
        0,
        "grep -qx precious old.vmdk; ! ls a.*; kelpie disk export a a.qcow2.img; cmp raw a.qcow2.img",
    );
}

#[test]
fn a_file_must_be_what_its_name_says() {
    let rig = Rig::with_small_image();
    rig.refuses("cp raw image", "qcow2", "looks like raw");
    rig.refuses("cp raw image", "vhd", "no vhd footer");
    rig.refuses("qemu-img convert -O vmdk raw image", "qcow2", "`--format vmdk`");
    rig.refuses("echo Not Found >image", "qcow2", "web page");
}

/// Bug 2053.
#[test]
fn a_container_whose_guest_has_trimmed_is_imported_by_its_name_or_its_format() {
    let rig = Rig::with_small_image();
    rig.shell(
        0,
        "qemu-img convert -O qcow2 raw image; qemu-io -f qcow2 -d unmap -c 'discard 512K 512K' image
         head -c 512K raw >trimmed; truncate -s 1M trimmed; gzip <image >used.qcow2.gz
         kelpie disk import used.qcow2.gz a; kelpie disk export a - | cmp - trimmed; kelpie disk delete a",
    );
    rig.imports_as("qcow2", "trimmed");
}

/// Bug 2054.
#[test]
fn a_failed_download_in_an_archive_is_not_passed_over_for_another_file() {
    Rig::with_small_image().refuses(
        "echo Not Found >d.qcow2; tar -cf image d.qcow2 raw",
        "tar",
        "several disks",
    );
}

#[test]
fn an_archive_may_have_any_desktops_own_files() {
    let rig = Rig::with_small_image();
    rig.shell(
        0,
        r"mkdir vm; cp raw vm/disk.raw; for own in .DS_Store Thumbs.db; do head -c 6144 raw >vm/$own; done
          printf '[.ShellClassInfo]\r\n' | iconv -t UTF-16 >vm/desktop.ini; tar -cf image vm",
    );
    rig.imports_as("tar", "raw");
    rig.refuses("cp raw vm/notes.db; tar -cf image vm", "tar", "notes.db");
}

/// Bug 4381.
#[test]
fn a_guests_bytes_never_have_its_disk_in_an_archive_passed_over_for_another_file() {
    let rig = Rig::with_small_image();
    for first in [r"printf '\0\5\26\7'", "printf '<a>%70000s'"] {
        rig.refuses(
            &format!("{first} >root; truncate -s 1M root; tar -cf image root raw"),
            "tar",
            "several disks",
        );
    }
}

/// Bug 2055.
#[test]
fn a_vhdx_needs_all_of_its_last_sector() {
    let recipe = "qemu-img convert -O vhdx -o block_size=1M raw image; truncate -s -300 image";
    Rig::with_small_image().refuses(recipe, "vhdx", "end is missing");
}

/// Bug 1748.
#[test]
fn a_compressed_qcow2_needs_all_of_its_last_cluster() {
    let rig = Rig::with_small_image();
    for options in ["compression_type=zlib", "compression_type=zstd", "extended_l2=on", "compat=0.10"] {
        rig.shell(0, &format!("qemu-img convert -c -O qcow2 -o {options} raw whole"));
        // Not every writer pads the last cluster to a sector.
        let mut whole = fs::read(rig.path("whole")).unwrap();
        whole.truncate(whole.iter().rposition(|&byte| byte != 0).unwrap() + 3);
        fs::write(rig.path("whole"), whole).unwrap();
        for cut in [20, 1000, 10_000, 30_000] {
            rig.refuses(&format!("head -c -{cut} whole >image # {options}"), "qcow2", "end is missing");
        }
        rig.shell(0, "cp whole image");
        rig.imports_as("qcow2", "raw");
    }
}

/// Bug 1749.
#[test]
fn a_vhd_must_be_what_its_footer_says() {
    let rig = Rig::with_small_image();
    let vhd = |kind| format!("qemu-img convert -O vpc -o force_size=on,subformat={kind} raw whole");
    rig.refuses(&(vhd("dynamic") + "; (head -c 512 /dev/zero; tail -c +513 whole) >image"), "vhd", "footer");
    rig.refuses(&(vhd("fixed") + "; tail -c +4097 whole >image"), "vhd", "footer");
    rig.refuses("tail -c +4097 whole >image", "auto", "footer");
    rig.imports_as("raw", "image");
    rig.refuses(&(vhd("fixed") + "; tail -c +101 whole >image"), "vhd", "footer");
}

/// Bug 1783.
#[test]
fn an_ova_must_match_its_manifest() {
    let rig = Rig::with_small_image();
    for (digest, order) in [("sha1", "d.mf d.vmdk"), ("sha256", "./d.vmdk ./d.mf"), ("sha512", "d.mf d.vmdk")]
    {
        let whole = format!("qemu-img convert -O vmdk raw d.vmdk; {digest}sum --tag d.vmdk >d.mf");
        let pack = format!("tar -cf image {order}");
        let damage = "dd if=/dev/zero of=d.vmdk bs=4K seek=100 count=1 conv=notrunc";
        rig.refuses(&format!("{whole}; {damage}; {pack}"), "ova", "manifest");
        rig.refuses(&format!("{whole}; {digest}sum --tag raw >>d.mf; {pack}"), "ova", "manifest");
        rig.shell(0, &format!(r"{whole}; sed -i 's/ (/(/; s/ =/=/; s/$/\r/' d.mf; {pack}"));
        rig.imports_as("ova", "raw");
        rig.shell(0, &format!("{digest}sum d.vmdk >d.mf; {pack}"));
        rig.imports_as("ova", "raw");
        rig.refuses(&format!("{damage}; {pack}"), "ova", "another checksum");
    }
}

/// Bug 1770.
#[test]
fn text_is_not_taken_for_a_disk() {
    let rig = Rig::new();
    for page in [
        r"<HTML><HEAD>\n<TITLE>Access Denied</TITLE>",
        r"\n\n\n<!DOCTYPE html>%100000s",
        r"<!-- error -->%498s",
        r"\377\376<\0h\0",
        r#"{"message": "Accès refusé"}"#,
        "Not Found",
    ] {
        rig.refuses(&format!("printf '{page}' >image"), "auto", "web page");
    }
    rig.shell(0, "cp image padded; truncate -s 512 padded");
    rig.shell(0, "kelpie disk import image a --format raw; kelpie disk export a - | cmp - padded");
}

/// Bug 2050.
#[test]
fn a_raw_image_must_be_as_long_as_its_partition_table_says() {
    let rig = Rig::with_small_image();
    let mut mbr = fs::read(rig.path("raw")).unwrap();
    mbr[..8192].fill(0);
    mbr[510..512].copy_from_slice(&[0x55, 0xaa]);
    let gpt = |sector: usize| {
        let mut gpt = mbr.clone();
        gpt[450..462].copy_from_slice(&[0xee, 0, 0, 0, 1, 0, 0, 0, 255, 255, 255, 255]);
        gpt[sector..][..8].copy_from_slice(b"EFI PART");
        gpt[sector + 32..][..8].copy_from_slice(&((1 << 20) / sector as u64 - 1).to_le_bytes());
        gpt
    };
    let (small, large) = (gpt(512), gpt(4096));
    // 1,792 sectors from sector 256.
    mbr[450..462].copy_from_slice(&[0x83, 0, 0, 0, 0, 1, 0, 0, 0, 7, 0, 0]);
    for whole in [mbr, small, large] {
        fs::write(rig.path("whole"), whole).unwrap();
        rig.refuses("head -c -512 whole | gzip >image", "gz", "partition table");
        rig.refuses("head -c -512 whole >image", "auto", "partition table");
        // Bug 4382.
        rig.shell(0, "kelpie disk import <(cat image) a --format raw --size 1048064; kelpie disk export a - | cmp - image; kelpie disk delete a");
        rig.shell(0, "kelpie disk import image a --format raw; kelpie disk export a - | cmp - image");
        rig.shell(0, "kelpie disk delete a; cp whole image");
        rig.imports_as("auto", "whole");
    }
}

/// Bug 2050.
#[test]
fn a_raw_image_must_be_as_long_as_its_superblock_says() {
    let rig = Rig::with_small_image();
    let check = || {
        rig.refuses("head -c -512 whole >image", "auto", "superblock says 1048576");
        // Bug 4382.
        rig.shell(0, "kelpie disk import <(cat image) a --format raw --size 1048064; kelpie disk export a - | cmp - image; kelpie disk delete a");
        rig.shell(0, "kelpie disk import image a --format raw; kelpie disk export a - | cmp - image");
        rig.shell(0, "kelpie disk delete a; cp whole image");
        rig.imports_as("auto", "whole");
    };
    for kind in ["ext2", "ext4 -b 4096"] {
        rig.shell(0, &format!("rm -f whole; mke2fs -q -t {kind} whole 1M"));
        check();
    }
    let others: [&[(usize, &[u8])]; 14] = [
        &[(0, b"XFSB\0\0\x10\0"), (14, &[1])],
        &[(3, b"NTFS    \0\x02"), (41, &[8])],
        &[(12, &[2]), (20, &[8]), (54, b"FAT12")],
        &[(12, &[2]), (33, &[8]), (82, b"FAT32")],
        &[(512, b"LABELONE"), (532, b"\x20\0\0\0LVM2 001"), (578, &[0x10])],
        &[(32768, b"\x01CD001"), (32849, &[2]), (32897, &[8])],
        &[(3, b"EXFAT   "), (73, &[8]), (108, &[9])],
        &[(0, b"hsqs"), (28, &[4]), (42, &[0x10])],
        &[(1024, b"\xe2\xe1\xf5\xe0"), (1036, &[12]), (1061, &[1])],
        &[(1024, b"\x10\x20\xf5\xf2"), (1040, &[12]), (1061, &[1])],
        &[(65600, b"_BHRfS_M"), (65747, &[0x10])],
        &[(1024, b"H+\0\x04"), (1066, &[0x10]), (1070, &[1])],
        &[(9564, b"\0\x01\x19\x54"), (8230, &[4]), (8246, &[4])],
        &[(66908, b"\x19\x01\x54\x19"), (66617, &[4]), (65589, &[4])],
    ];
    for fields in others {
        let mut whole = vec![0; 1 << 20];
        fields.iter().for_each(|&(at, bytes)| whole[at..][..bytes.len()].copy_from_slice(bytes));
        fs::write(rig.path("whole"), whole).unwrap();
        check();
    }
}

/// Bug 2050.
#[test]
fn a_zfs_device_must_be_as_long_as_its_label_says_unless_that_counts_others_too() {
    let rig = Rig::with_small_image();
    let lay_out = |rest: &[u8]| {
        let size = b"\x01\x01\0\x09pool_guid\0\x05asize\0\0\0\0\0\0\x08\0\0\0\x01\0\0\0\0\0\x08\0\0";
        let mut whole = [&[0; 16 << 10][..], size, rest].concat();
        whole.resize(5 << 20, 0);
        fs::write(rig.path("whole"), whole).unwrap();
    };
    lay_out(b"");
    rig.refuses("head -c -512 whole >image", "auto", "superblock says 5242880");
    rig.shell(0, "kelpie disk import whole a");
    lay_out(b"\x07nparity");
    rig.shell(0, "head -c 2M whole | kelpie disk import - b --size 2M");
}

/// Bug 2050.
#[test]
fn a_raw_stream_with_no_partition_table_is_refused_if_its_writer_fails() {
    let rig = Rig::with_small_image();
    for (filter, format) in [("cat", "auto"), ("cat", "raw"), ("gzip", "gz"), ("zstd", "raw.zst")] {
        let import =
            |source, size| format!("kelpie disk import <({source} | {filter}) a --format {format} {size}");
        for (source, size, words) in [
            ("head -c 512K raw", "", "`--size`"),
            ("head -c 512K raw", "--size 1M", "end is missing"),
            ("cat /dev/zero", "--size 1M", "or more"),
        ] {
            let said = rig.shell(1, &import(source, size));
            assert!(said.contains(words), "{source} | {filter}: {said}");
            assert!(rig.node.state().disks.is_empty(), "half of the image became a disk");
        }
        rig.shell(
            0,
            &(import("cat raw", "--size 1M") + "; kelpie disk export a - | cmp - raw; kelpie disk delete a"),
        );
    }
    assert!(
        rig.shell(1, "head -c 512K raw >half; kelpie disk import half a --size 1M")
            .contains("end is missing")
    );
    // What states its own length needs none, if a compressor's checks cover its way here.
    rig.shell(0, "mke2fs -q -t ext2 whole 1M; gzip <whole | kelpie disk import - a --format gz");
    assert!(rig.shell(1, "kelpie disk import <(cat whole) b").contains("`--size`"));
}

// Known issue: bug 2050.
#[test]
#[should_panic(expected = "half of the image became a disk")]
fn a_raw_file_with_no_partition_table_is_refused_if_it_was_cut_before() {
    let rig = Rig::with_small_image();
    rig.shell(0, "head -c 512K raw >half; kelpie disk import half a || true");
    let is_refused = rig.node.state().disks.is_empty();
    assert!(is_refused, "half of the image became a disk");
}

/// Bug 1752. Like a write through a mapping, the change leaves the file's length and time as they were.
#[test]
fn a_change_that_leaves_no_trace_in_the_metadata_is_noticed() {
    let rig = Rig::with_small_image();
    let said = rig.shell(
        1,
        r#"qemu-img convert -O qcow2 raw image; touch -d 2020-01-01 image; mkdir bin
           change='printf x | dd of=image bs=1 seek=400000 conv=notrunc; touch -d 2020-01-01 image'
           printf '#!/bin/sh\n%s\nexec %s "$@"\n' "$change" $(command -v qemu-img) >bin/qemu-img
           chmod +x bin/qemu-img; PATH=$PWD/bin:$PATH kelpie disk import image a --format qcow2"#,
    );
    assert!(said.contains("changed while it was read"), "{said}");
    assert!(rig.node.state().disks.is_empty());
}

/// Bug 2051.
#[test]
fn ordinary_archives_of_one_image_are_imported() {
    let rig = Rig::with_image();
    for recipe in [
        "tar --format=pax --sparse-version=0.0 -cf image raw",
        "tar --format=pax --sparse-version=0.1 -cf image raw",
        "tar --format=pax --sparse-version=1.0 -cf image raw",
        "tar --label nightly -Scf image raw",
        "tar -Sczf image raw; truncate -s %10240 image",
        r"printf '\0\5\26\7\0\2\0\0' >._raw; tar -Scf image ._raw raw",
        "sha256sum raw >SUMS; echo 'Read me' >README; touch empty; tar -Scf image README raw SUMS empty",
    ] {
        rig.shell(0, &format!("rm -f image; {recipe}"));
        rig.imports_as(if recipe.contains("-Sczf") { "tgz" } else { "tar" }, "raw");
    }
    rig.refuses("tar --format=pax -Scf image raw; truncate -s 1M image", "tar", "end of file");
}

/// Bug 2052.
#[test]
fn an_import_leaves_the_draft_of_another_name_that_begins_alike() {
    let (rig, stem) = (Rig::with_small_image(), "n".repeat(96));
    let draft = format!("{stem}.importing-0123456789abcdef");
    rig.run(0, &format!("disk create {draft} --size 1M"));
    rig.run(0, &format!("disk import raw {stem}{}", "x".repeat(32)));
    rig.run(0, &format!("disk show {draft}"));
}
