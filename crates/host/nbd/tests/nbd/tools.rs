//! The real clients: Debian's qemu-utils, libnbd-bin and fio.

use std::fs;
use std::path::Path;

use kelpie_nbd::{Options, Tls};
use serde_json::{Value, json};
use tokio::task::LocalSet;

use crate::{MIB, Rig, SIZE, pattern};

/// What it printed, or its complaint.
async fn shell(folder: &Path, command: &str) -> Result<String, String> {
    let output =
        tokio::process::Command::new("sh").args(["-c", command]).current_dir(folder).output().await.unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    if output.status.success() {
        Ok(text(&output.stdout))
    } else {
        Err(text(&output.stdout) + &text(&output.stderr))
    }
}

#[tokio::test]
async fn qemu_libnbd_and_fio_work() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let test = async {
        let rig = Rig::new(Options::default());
        let tcp = format!("nbd://{}", rig.listen("127.0.0.1:0"));
        rig.listen(&format!("unix:{}/sock", folder.display()));

        let info = async |arguments| -> Value {
            shell(folder, &format!("nbdinfo --json {arguments}")).await.unwrap().parse().unwrap()
        };
        assert_eq!(info(format!("--list {tcp}")).await["exports"], json!([]));
        let (disk, snapshot) = (info(format!("{tcp}/disk")).await, info(format!("{tcp}/disk@snap")).await);
        let (disk, snapshot) = (&disk["exports"][0], &snapshot["exports"][0]);
        for can in ["cache", "df", "fast_zero", "flush", "fua", "trim", "zero"] {
            assert_eq!(disk[format!("can_{can}")], true, "{can}");
        }
        assert_eq!([&disk["can_multi_conn"], &snapshot["can_multi_conn"]], [false, true]);
        assert_eq!((&disk["export-size"], &disk["contexts"]), (&json!(SIZE), &json!(["base:allocation"])));
        assert_eq!(disk["block_size_maximum"], 32 * MIB);
        assert_eq!(
            (&snapshot["export-name"], &snapshot["is_read_only"]),
            (&json!("disk@snap"), &json!(true))
        );

        let steps = "-c 'write -P 7 0 32M' -c 'write -z 1M 1M' -c 'discard 2M 30M' -c flush \
                     -c 'read -P 7 0 1M' -c 'read -P 0 1M 32M'";
        shell(folder, &format!("qemu-io -f raw -d unmap {steps} {tcp}/disk")).await.unwrap();
        let map: Value =
            shell(folder, &format!("nbdinfo --map --json {tcp}/disk")).await.unwrap().parse().unwrap();
        assert_eq!(
            (&map[0]["length"], &map[0]["type"], &map[1]["type"]),
            (&json!(MIB), &json!(0), &json!(3))
        );

        let image = [pattern(9 * MIB), vec![0; 5 << 20], pattern(MIB)].concat();
        fs::write(folder.join("image"), &image).unwrap();
        shell(folder, "nbdcopy --flush image 'nbd+unix:///disk?socket=sock'").await.unwrap();
        assert!(rig.disk.contents(0, image.len()) == image);
        shell(folder, &format!("qemu-img compare -f raw -F raw image {tcp}/disk")).await.unwrap();

        let load = "--rw=randwrite --bsrange=512-256k --size=32M --iodepth=64 --verify=crc32c";
        shell(folder, &format!("fio --name=v --ioengine=nbd --uri={tcp}/disk {load}")).await.unwrap();

        let complaint = shell(folder, &format!("qemu-img info {tcp}/nothing")).await.unwrap_err();
        assert!(complaint.contains("there is no such disk"), "{complaint}");
        rig.disk.until_clients(0).await;
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn tcp_needs_the_key_but_a_unix_socket_does_not() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let keys = folder.join("keys.psk");
    fs::write(&keys, format!("qemu:{}\nbackup:{}\n", "5a".repeat(32), "c3".repeat(16))).unwrap();
    fs::write(folder.join("wrong.psk"), format!("qemu:{0}\nstranger:{0}\n", "5b".repeat(32))).unwrap();
    let test = async {
        let tls = Tls::from_psk_keys(&fs::read_to_string(&keys).unwrap()).unwrap();
        let rig = Rig::new(Options { tls: Some(tls), ..Options::default() });
        let address = rig.listen("127.0.0.1:0");
        rig.listen(&format!("unix:{}/sock", folder.display()));
        let uri = |user, file| format!("'nbds://{user}@{address}/disk?tls-psk-file={file}'");

        let image = pattern(20 * MIB);
        fs::write(folder.join("image"), &image).unwrap();
        shell(folder, &format!("nbdcopy image {}", uri("backup", "keys.psk"))).await.unwrap();
        assert!(rig.disk.contents(0, image.len()) == image);

        let (host, port) = address.split_once(':').unwrap();
        let target = format!("driver=nbd,host={host},port={port},export=disk,tls-creds=tls");
        let credentials = "tls-creds-psk,id=tls,endpoint=client,dir=.";
        let compare = format!(
            "qemu-img compare --object {credentials} --image-opts driver=file,filename=image {target}"
        );
        shell(folder, &compare).await.unwrap();

        for bad in [uri("qemu", "wrong.psk"), uri("stranger", "wrong.psk")] {
            shell(folder, &format!("nbdinfo --size {bad}")).await.unwrap_err();
        }
        let complaint = shell(folder, &format!("qemu-img info nbd://{address}/disk")).await.unwrap_err();
        assert!(complaint.contains("requires TLS"), "{complaint}");
        let size = shell(folder, "nbdinfo --size 'nbd+unix:///disk?socket=sock'").await.unwrap();
        assert_eq!(size.trim(), SIZE.to_string());
    };
    LocalSet::new().run_until(test).await;
}
