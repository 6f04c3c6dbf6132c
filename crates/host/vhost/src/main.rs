//! The relay by itself, for this crate's tests. The product's is `kelpie`, started under this name.

fn main() -> std::process::ExitCode {
    kelpie_vhost::run_relay()
}
