//! Clusters whose nodes each have a network namespace, so that a firewall can tell them apart.

use std::process::Command;

use super::Cluster;

/// Set in the copy of a test that runs in namespaces of its own.
const INSIDE: &str = "KELPIE_TEST_IN_NAMESPACES";

/// Runs the calling test again in fresh namespaces, which vanish with it, and there runs `test`.
pub fn in_namespaces(test: impl FnOnce()) {
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        // Root needs no user namespace, and in one that has only root, a relay couldn't give up its rights.
        if !rustix::process::geteuid().is_root() {
            command.args(["--user", "--map-root-user"]);
        }
        command.args(["--net", "--mount"]);
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap()));
        command
    };
    if !unshare().args(["nft", "flush", "ruleset"]).status().is_ok_and(|status| status.success()) {
        return eprintln!("SKIPPED: this machine allows no network namespace with nftables");
    }
    let (program, thread) = (std::env::current_exe().unwrap(), std::thread::current());
    let name = thread.name().expect("a test's thread has its name");
    let output = unshare().arg(program).args(["--exact", name]).env(INSIDE, "1").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && said.contains(" 1 passed"),
        "{said}{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

impl Cluster {
    /// Puts each planned node in a namespace on one bridge. Only for use [`in_namespaces`].
    pub fn bridge(&mut self) {
        assert!(std::env::var_os(INSIDE).is_some(), "this would change the machine's own network");
        // `ip netns` keeps its names under /run, which must not be the machine's own.
        self.shell("mount -t tmpfs names /run && ip link set lo up && ip link add name hub type bridge");
        self.shell("ip addr add 10.91.0.254/24 dev hub && ip link set hub address 02:00:00:00:00:fe up");
        for node in self.all() {
            let ip = format!("10.91.0.{}", node + 1);
            self.shell(&format!(
                "ip netns add n{node} && ip link add port{node} type veth peer name eth0 netns n{node} && \
                 ip link set port{node} master hub up"
            ));
            self.in_node(
                node,
                &format!("ip link set lo up && ip addr add {ip}/24 dev eth0 && ip link set eth0 up"),
            );
            for (flag, port) in [("listen", 7000), ("api", 7001), ("nbd", 7002)] {
                self.set_flag(node, flag, format!("{ip}:{port}"));
            }
        }
        let enter = r#"exec nsenter --net="/run/netns/$(basename "$DATA")" "$@""#;
        self.wrapper = ["sh", "-c", enter, "sh"].map(String::from).into();
    }

    pub fn in_node(&self, node: usize, line: &str) {
        self.shell(&format!("nsenter --net=/run/netns/n{node} sh -c '{line}'"));
    }

    /// Has the node drop the packets to or from other nodes that match `rule`, in nftables' words, and no others.
    pub fn drop_packets(&self, node: usize, hook: &str, rule: &str) {
        self.filter(node, hook, &format!("{rule} drop"));
    }

    /// Like [`drop_packets`](Self::drop_packets), but the sender is told that its connection is broken.
    pub fn reset_connections(&self, node: usize, rule: &str) {
        self.filter(node, "input", &format!("{rule} reject with tcp reset"));
    }

    fn filter(&self, node: usize, hook: &str, rule: &str) {
        let between_nodes = "ip saddr != 10.91.0.254 ip daddr != 10.91.0.254";
        let chain = format!("chain c {{ type filter hook {hook} priority 0; {between_nodes} {rule}; }}");
        self.in_node(node, &format!(r#"nft flush ruleset && nft "table ip t {{ {chain}; }}""#));
    }

    pub fn drop_no_packets(&self, node: usize) {
        self.in_node(node, "nft flush ruleset");
    }
}
