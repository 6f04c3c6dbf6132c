//! Backups in a real S3 server, which the test starts on loopback.

use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use super::files_under;
use crate::harness::*;

const CREDENTIALS: &str = "AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=a-key-for-tests";

struct S3Server {
    process: Child,
    address: String,
    folder: tempfile::TempDir,
}

impl S3Server {
    fn start() -> Self {
        let (address, folder) = (fresh_address(), tempfile::tempdir().unwrap());
        std::fs::create_dir(folder.path().join("bucket")).unwrap();
        let (host, port) = address.split_once(':').unwrap();
        let process = Command::new(Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("tools/bin/s3s-fs"))
            .args([
                "--host",
                host,
                "--port",
                port,
                "--access-key",
                "tester",
                "--secret-key",
                "a-key-for-tests",
            ])
            .arg(folder.path())
            .stdout(Stdio::null())
            .spawn();
        let server = Self { process: process.expect("scripts/test installs s3s-fs"), address, folder };
        eventually("the S3 server to listen", || TcpStream::connect(&server.address));
        server
    }

    /// Runs a `kelpie` command with none of the environment of whoever runs the tests.
    fn run(&self, cluster: &Cluster, credentials: &str, line: &str) -> Outcome {
        let (address, api) = (&self.address, cluster.flag(0, "api"));
        cluster.try_shell(&format!(
            "env -i AWS_ENDPOINT_URL=http://{address} {credentials} $KELPIE --json --api {api} --secret-file secret {line}"
        ))
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_backup_in_s3_restores_on_a_new_cluster_with_its_size_and_settings() {
    const URL: &str = "s3://bucket/some/prefix";
    let (s3, cluster) = (S3Server::start(), Cluster::start(3));
    let run = |cluster: &Cluster, line: &str| {
        s3.run(cluster, CREDENTIALS, &format!("backup {line} {URL}")).exits(0).json()
    };
    let mut image = cluster.fill("vm", 9 * MIB + SECTOR);
    cluster.run("disk limit vm --iops 50000");
    cluster.run("disk label vm customer=42 tier=gold");
    let mut guest = cluster.connect(0, &cluster.attach("vm", 0, "--force --outage wait"));

    let create = format!("backup create vm --to {URL}");
    s3.run(&cluster, "", &create).exits(1).says("set AWS_ACCESS_KEY_ID");
    s3.run(&cluster, "AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=wrong", &create).exits(1).says("403");
    assert_eq!(cluster.names("snapshot list vm"), [""; 0]);

    run(&cluster, "create vm --as monday --to");
    image.scribble(&mut guest, MIB, 5 * MIB);
    assert!(number(&run(&cluster, "create vm --as tuesday --to")["bytes_sent"]) < 5 * MIB + BLOCK);
    let original = cluster.run("disk show vm");
    drop((guest, cluster));

    let cluster = Cluster::start(3);
    assert!(number(&run(&cluster, "prune monday --from")["bytes_freed"]) >= 5 * MIB);
    assert_eq!(run(&cluster, "verify --from").as_array().unwrap().len(), 1);
    run(&cluster, "restore tuesday copy --from");
    cluster.assert_holds(0, "copy", &image);
    let copy = cluster.run("disk show copy");
    assert!(copy["reservation"].is_null() && copy["outage"] == "wait", "{copy}");
    for field in ["size", "limits", "labels", "parent"] {
        assert_eq!(copy[field], original[field]);
    }
    run(&cluster, "prune tuesday --from");
    assert_eq!(files_under(&s3.folder.path().join("bucket")).len(), 0);
}

/// Bug 1962.
#[test]
fn an_odd_key_among_the_backups_stops_nothing() {
    let (s3, cluster) = (S3Server::start(), Cluster::start(3));
    let run = |line: &str| s3.run(&cluster, CREDENTIALS, line).exits(0).json();
    cluster.fill("vm", MIB);
    for name in ["b", "d", "f"] {
        run(&format!("backup create vm --to s3://bucket --as {name}"));
        for odd in
            ["backups/a\t", "backups/c\t1", "backups/c\t2", "backups/z\tz", "increments/0\t0", "data/0\t0"]
        {
            std::fs::write(s3.folder.path().join("bucket").join(odd), "").unwrap();
        }
    }
    assert_eq!(run("backup list --from s3://bucket").as_array().unwrap().len(), 3);
    assert_eq!(run("backup prune --keep 1 --from s3://bucket")["deleted"].as_array().unwrap().len(), 2);
    run("backup verify --from s3://bucket");
}
