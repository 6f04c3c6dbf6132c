//! What anybody who can reach a node's ports can do, with no secret.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::time::Duration;

use crate::harness::nbd::Client;
use crate::harness::*;

/// Leaves the machine to the other tests.
const REST: Duration = Duration::from_millis(100);

pub fn ask_for_other_disks(address: &str) {
    for name in ["", "neighbour", "neighbour@then", "image", "image@blank"] {
        let refusal = Client::connect(address, name).err().expect("a disk was opened by its name");
        assert!(refusal.starts_with("refused"), "{refusal}");
    }
    std::thread::sleep(REST);
}

/// Each connection sends as much as the socket takes at once, and reads nothing.
fn flood(address: &str, connections: usize, bytes: &[u8]) {
    let connect = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_nonblocking(true).unwrap();
        let _ = stream.write_all(bytes);
        stream
    };
    let _crowd: Vec<_> = (0..connections).map(connect).collect();
    std::thread::sleep(10 * REST);
}

pub fn flood_the_api(address: &str) {
    flood(address, 480, &b"HEAD /openapi.json HTTP/1.1\r\n\r\n".repeat(200));
}

/// More than the node lets shake hands at once. Each has it make a key and sign, and then says no more.
pub fn flood_the_peer_port(address: &str) {
    let counted = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    let extension = |kind: u16, body: &[u8]| [kind.to_be_bytes().into(), counted(body)].concat();
    let (groups, signatures, client_keys, server_keys, versions, key_shares) = (10, 13, 19, 20, 43, 51);
    let raw_keys = [1, 2];
    let (tls_1_3, x25519, ed25519, aes_128_gcm) = ([2, 3, 4], [0, 29], [8, 7], [0x13, 1]);
    let extensions = [
        extension(versions, &tls_1_3),
        extension(client_keys, &raw_keys),
        extension(server_keys, &raw_keys),
        extension(groups, &counted(&x25519)),
        extension(signatures, &counted(&ed25519)),
        extension(key_shares, &counted(&[x25519.into(), counted(&pattern(32))].concat())),
    ];
    let hello =
        [&[3, 3], &pattern(32)[..], &[0], &counted(&aes_128_gcm), &[1, 0], &counted(&extensions.concat())];
    let record = [vec![22, 3, 1], counted(&[vec![1, 0], counted(&hello.concat())].concat())].concat();

    let mut sample = TcpStream::connect(address).unwrap();
    sample.set_read_timeout(Some(GIVE_UP)).and(sample.write_all(&record)).unwrap();
    let mut kind = [0];
    // A node that is slow may give this handshake up first.
    if sample.peek(&mut kind).is_ok_and(|length| length == 1) {
        assert_eq!(kind, [record[0]], "the node refused the greeting without doing any work");
    }
    flood(address, 600, &record);
}

pub fn flood_the_heartbeat_port(address: &str) {
    let (socket, noise) = (UdpSocket::bind("127.0.0.1:0").unwrap(), pattern(1200));
    for length in 0..noise.len() {
        socket.send_to(&noise[..length], address).unwrap();
    }
    std::thread::sleep(REST);
}
