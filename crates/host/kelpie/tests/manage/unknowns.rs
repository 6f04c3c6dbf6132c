//! Reports of what couldn't be seen, which is neither absent nor zero.

use kelpie_node_api::{Health, NodeState, NodeStatus};
use serde_json::json;

use crate::{Rig, node};

fn with_drive(name: &str, state: &str) -> NodeStatus {
    let drive = json!({"path": "/a", "state": state, "given_up": false, "draining": false, "objects": 0,
        "used_bytes": 0, "free_bytes": 0, "damaged_objects": 0, "write_micros": 0, "moved_bytes": 0});
    NodeStatus { drives: vec![serde_json::from_value(drive).unwrap()], ..node(name, NodeState::Up, true) }
}

#[test]
fn a_node_that_has_not_joined_does_not_list_an_empty_cluster() {
    let rig = Rig::new();
    rig.node.state().status.epoch = 0;
    for line in ["member list", "member list --json", "drive list"] {
        assert!(rig.run(1, line).contains("has not joined"), "{line}");
    }
}

#[test]
fn top_and_events_do_not_speak_for_silent_nodes() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![node("n1", NodeState::Up, false), node("n2", NodeState::Up, false)];
    rig.node.state().status.voters = vec!["n1".into(), "n2".into()];
    assert!(rig.run(0, "top").contains("No disk has a client at any node that answers."));
    assert!(!rig.run(0, "events").contains("Nothing has happened"));
    let output = rig.command("events --json").output().unwrap();
    assert_eq!(output.stdout, b"[]\n");
    assert!(String::from_utf8_lossy(&output.stderr).contains("No answer from n1, n2"));
}

#[test]
fn drives_that_cannot_be_counted_are_not_shown_as_empty() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![with_drive("n1", "opening"), with_drive("n2", "missing")];
    assert_eq!(rig.run(0, "member list").matches('?').count(), 3);
    let output = rig.command("df").output().unwrap();
    let space = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(space.contains("leaves out 1 node") && space.contains("leave out 1 drive"), "{space}");
}

#[test]
fn df_offers_no_more_than_the_smallest_of_three_racks_can_take() {
    let rig = Rig::new();
    for (racks, free) in [("a a b b c", 300), ("a a a a b", 300), ("a a b c d", 450), ("a a a a a", 500)] {
        let host = |(index, rack): (usize, &str)| {
            let name = format!("n{index}");
            NodeStatus {
                host: name.clone(),
                rack: rack.into(),
                free_bytes: 300,
                ..node(&name, NodeState::Up, true)
            }
        };
        rig.node.state().status.nodes = racks.split(' ').enumerate().map(host).collect();
        assert_eq!(rig.json("df --json")["free_bytes"], free, "{racks}");
    }
}

#[test]
fn the_drain_of_a_running_node_that_is_out_waits_for_the_repair() {
    let rig = Rig::new();
    rig.node.state().status.nodes = vec![node("n1", NodeState::Out, false)];
    rig.node.state().status.health = Health::Degraded;
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| rig.run(0, "member drain n1"));
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!drain.is_finished());
        rig.node.state().status.health = Health::Ok;
        assert!(drain.join().unwrap().contains("is out, and nothing is left to copy"));
    });
}

/// Bug 2680.
#[test]
fn an_s3_server_that_cannot_be_reached_is_reported_with_the_cause() {
    // While this end of a connection has the port, nothing can listen on it.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let connection = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let closed = connection.local_addr().unwrap();
    let s3 = format!(
        "NO_PROXY=127.0.0.1 AWS_ENDPOINT_URL_S3=http://{closed} AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b"
    );
    let said = Rig::new().shell(1, &format!("{s3} kelpie backup list --from s3://bucket"));
    assert!(said.contains("Connection refused"), "{said}");
}
