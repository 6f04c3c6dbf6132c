//! Starts that can't succeed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::Cluster;

/// Root has no limit on tasks. So each thread gets a huge stack, and the node address space for only so many.
#[test]
fn a_node_that_lacks_threads_as_it_starts_says_so() {
    const STACK: u64 = 4 << 30;
    let cluster = Cluster::new();
    fs::write(cluster.home.path().join("secret"), cluster.run(0, "secret")).unwrap();
    let (program, port) = (env!("CARGO_BIN_EXE_kelpie"), cluster.base_port);
    for threads in 0..100 {
        let line = format!(
            "node --name n0 --data {threads} --secret-file secret --bootstrap --gateway-threads 2 \
             --listen 127.0.0.1:{port} --api 127.0.0.1:{}",
            port + 1
        );
        let mut command = Command::new("prlimit");
        command.arg(format!("--as={}", (threads + 1) * STACK)).arg(program).args(line.split(' '));
        command.env("RUST_MIN_STACK", STACK.to_string()).current_dir(&cluster.home);
        let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
        let mut serves = false;
        let lines = lines.inspect(|line| serves = line.contains("serving"));
        let log = Vec::from_iter(lines.take_while(|line| !line.contains("serving"))).join("\n");
        node.kill().unwrap();
        node.wait().unwrap();
        assert!(!log.contains("panicked"), "{threads} threads: {log}");
        if serves {
            return assert!(threads > 4, "the limit has no effect");
        }
        assert!(log.contains("kelpie: can't start"), "{threads} threads: {log}");
    }
    panic!("it never served");
}

#[test]
fn an_up_that_fails_but_keeps_its_new_nodes_does_not_say_that_nothing_changed() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("up --nodes 3 --base-port {} --detach", cluster.base_port));
    // The second new node can't be given a log.
    let log = cluster.manifest()["nodes"][0]["log"].as_str().unwrap().replace("n0.log", "n4.log");
    fs::create_dir(&log).unwrap();
    cluster.run(3, "up --nodes 5 --detach");
    assert_eq!(cluster.manifest()["nodes"].as_array().unwrap().len(), 5);
    fs::remove_dir(&log).unwrap();
    cluster.run(0, "up --nodes 5 --detach");
}
