//! All that a tenant can make a cluster hold, and what keeps it to a share of each.
//!
//! The calls and commands are taken from the API's description, so a new one fails this until it has been thought about.

use std::collections::BTreeSet;

use kelpie_stub_node::{Caller, Pretend};
use serde_json::{Value, json};

/// Something that is held: a file below the repository's root, and words in it. Those name the test of its share, or
/// are a document's bound for each disk, or admit that it has neither.
type Held = (&'static str, &'static str);

const TENANTS: &str = "crates/host/kelpie/tests/cluster/tenants.rs";
const TOKENS: &str = "crates/testing/sim/tests/sim/tokens.rs";
const BOUNDS: &str = "docs/internals/bounds.md";

const API_CONNECTION: Held =
    ("crates/host/http-api/src/server/mod.rs", "fn the_tenant_with_the_most_connections_makes_room(");
const CALL: Held = (
    "crates/host/http-api/src/server/link.rs",
    "fn a_tenant_gets_a_share_of_the_calls_even_if_it_hangs_up_on_them(",
);
const LISTING: Held = (
    "crates/host/http-api/tests/roles.rs",
    "fn listings_that_are_not_read_hold_only_a_share_of_the_nodes_memory(",
);
const URL: Held = (TOKENS, "fn a_tenant_gets_half_of_the_urls_and_its_revocation_frees_them(");
const TRANSFER: Held = (TENANTS, "fn a_tenant_gets_only_a_share_of_the_transfers_and_connections(");
const NBD_CONNECTION: Held = TRANSFER;
const SOCKET: Held = (TENANTS, "fn a_tenant_gets_only_a_share_of_the_sockets(");
const CATALOG_ENTRY: Held = (TOKENS, "fn a_prefix_gets_only_a_share_of_the_catalog(");
const NAME_OR_LABEL: Held = CATALOG_ENTRY;

const SNAPSHOT: Held = (BOUNDS, "(`snapshots`)");
const CLONE: Held = (BOUNDS, "(`clones`)");
const GROUP: Held = (BOUNDS, "Groups of snapshots whose disks have yet to hear");
const COMMAND_RECORD: Held = (BOUNDS, "(`pending_commands`)");
const ATTACHMENT_RECORD: Held = (BOUNDS, "(`pending_attachments`)");
const SOCKET_CONNECTION: Held = (BOUNDS, "NBD connections to a VM's own socket");
const REQUEST: Held = (BOUNDS, "NBD requests and replies in memory");
const CACHE: Held = (BOUNDS, "Writes not yet written back");

const DEVICE: Held = ("docs/devices.md", "A host has at most 1,024 devices");
const SPACE: Held = ("docs/security.md", "There are no quotas of space");

/// Every call holds these while it runs.
const ALWAYS: &[Held] = &[API_CONNECTION, CALL];
const A_VMS: &[Held] = &[ATTACHMENT_RECORD, SOCKET, SOCKET_CONNECTION, REQUEST, CACHE, SPACE];

const BESIDES: &[(&str, &[Held])] = &[
    ("GET /metrics", &[]),
    ("GET /v1/cluster/loss-preview", &[]),
    ("GET /v1/disks", &[LISTING]),
    ("GET /v1/disks/{name}", &[]),
    ("GET /v1/disks/{name}/diff", &[]),
    ("GET /v1/disks/{name}/load", &[]),
    ("GET /v1/disks/{name}/location", &[]),
    ("GET /v1/disks/{name}/snapshots", &[LISTING]),
    ("GET /v1/events", &[]),
    ("GET /v1/loads", &[]),
    ("GET /v1/node", &[]),
    ("GET /v1/node/counters", &[]),
    ("GET /v1/node/dashboard-key", &[]),
    ("GET /v1/node/disk-metrics", &[]),
    ("GET /v1/nodes/{name}/drives", &[]),
    ("GET /v1/ping", &[]),
    ("GET /v1/schedules", &[]),
    ("GET /v1/snapshots", &[LISTING]),
    ("GET /v1/space", &[LISTING]),
    ("GET /v1/status", &[]),
    ("GET /v1/traffic", &[]),
    ("POST /v1/disks/{name}/check", &[]),
    ("POST /v1/disks/{name}/commands", &[COMMAND_RECORD]),
    ("POST /v1/disks/{name}/device", &[DEVICE, ATTACHMENT_RECORD, REQUEST, CACHE, SPACE]),
    ("POST /v1/disks/{name}/reservation", &[]),
    ("POST /v1/disks/{name}/ticket", &[]),
    ("POST /v1/disks/{name}/url", &[URL, NBD_CONNECTION, ATTACHMENT_RECORD, REQUEST, CACHE, SPACE]),
    ("POST /v1/exports/{export}/transfer", &[TRANSFER, ATTACHMENT_RECORD, CACHE, SPACE]),
    ("POST /v1/node/arrivals", A_VMS),
    ("POST /v1/snapshots", &[COMMAND_RECORD, SNAPSHOT, GROUP, NAME_OR_LABEL, SPACE]),
    ("DiskCommand clone", &[CATALOG_ENTRY, CLONE]),
    ("DiskCommand create", &[CATALOG_ENTRY]),
    ("DiskCommand create_labelled_snapshot", &[SNAPSHOT, NAME_OR_LABEL, SPACE]),
    ("DiskCommand create_snapshot", &[SNAPSHOT, SPACE]),
    ("DiskCommand delete", &[]),
    ("DiskCommand delete_keeping_snapshots", &[CATALOG_ENTRY, SPACE]),
    ("DiskCommand delete_own_snapshot", &[]),
    ("DiskCommand delete_snapshot", &[]),
    ("DiskCommand flatten", &[CACHE, SPACE]),
    ("DiskCommand force_delete", &[]),
    ("DiskCommand label", &[NAME_OR_LABEL]),
    ("DiskCommand mirror", &[SNAPSHOT, SPACE]),
    ("DiskCommand protect", &[]),
    ("DiskCommand provision", &[CATALOG_ENTRY, NAME_OR_LABEL, SNAPSHOT, CLONE, SPACE]),
    ("DiskCommand reconnect", &[]),
    ("DiskCommand rename", &[NAME_OR_LABEL]),
    ("DiskCommand resize", &[]),
    ("DiskCommand rollback", &[]),
    ("DiskCommand set_limits", &[]),
    ("DiskCommand trash", &[CATALOG_ENTRY, SPACE]),
    ("DiskCommand undelete", &[]),
    ("ReservationCommand attach", A_VMS),
    ("ReservationCommand detach", &[]),
    ("ReservationCommand detach_if_down", &[]),
    ("ReservationCommand follow", A_VMS),
    ("ReservationCommand migrate", A_VMS),
];

fn what_tenants_may_ask() -> BTreeSet<String> {
    let (_node, _server, address) = Pretend::serve("127.0.0.1:0", b"secret");
    let operator = Caller::new(&address, b"secret");
    // No tenant may do more than these.
    let widest = ["disk-manager", "mapper"].map(|role| {
        let reply = operator.call("POST", "/v1/tokens", &json!({"name": role, "role": role}).to_string()).1;
        operator.with_token(serde_json::from_str::<Value>(&reply).unwrap()["token"].as_str().unwrap())
    });
    let description: Value = serde_json::from_str(&kelpie_http_api::openapi()).unwrap();
    let mut all = BTreeSet::new();
    for (path, item) in description["paths"].as_object().unwrap() {
        let methods = item.as_object().unwrap().keys().map(|method| method.to_uppercase());
        let allowed = methods.filter(|method| {
            widest.iter().any(|it| it.call(method, &path.replace(['{', '}'], ""), "").0 != 403)
        });
        all.extend(allowed.map(|method| format!("{method} {path}")));
    }
    for kind in ["DiskCommand", "ReservationCommand"] {
        for variant in description["components"]["schemas"][kind]["oneOf"].as_array().unwrap() {
            let name = variant["required"][0].as_str().or(variant["enum"][0].as_str()).unwrap();
            all.insert(format!("{kind} {name}"));
        }
    }
    all
}

#[test]
fn everything_that_a_tenant_can_make_a_node_hold_is_listed_with_its_bound() {
    let (listed, possible) = (BESIDES.iter().map(|it| it.0.to_owned()).collect(), what_tenants_may_ask());
    let differing = Vec::from_iter(possible.symmetric_difference(&listed));
    assert!(differing.is_empty(), "the list must say what these can make a node hold: {differing:?}");
    for (file, words) in BESIDES.iter().flat_map(|it| it.1).chain(ALWAYS) {
        let text =
            std::fs::read_to_string(format!("{}/../../../{file}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        assert!(text.contains(words), "{file} no longer has `{words}`");
    }
}
