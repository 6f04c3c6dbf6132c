# shellcheck shell=bash
# Installs what building and testing need. Other scripts source it.

# A C toolchain, make and perl, for the two TLS libraries that are built from source.
BUILD_PACKAGES=(build-essential perl)
TEST_PACKAGES=(
    qemu-utils qemu-system-x86 libnbd-bin fio e2fsprogs # real clients and guests
    iproute2 nftables util-linux mount                  # the audit's networks and drives
    btrfs-progs                                         # a file system that copies on writing
    cryptsetup-bin                                      # LUKS under a guest's nodes
    libvirt0 libxml2-utils                              # libvirt's schema, for the documented XML
    libvirt-daemon libvirt-daemon-driver-qemu           # libvirtd, with no service or network
    libvirt-clients                                     # virsh
    curl openssl                                        # the API, as others call it
    bzip2 xz-utils zstd                                 # images to import, and released folders
    python3-venv shellcheck                             # the driver for Cinder, and linters
    libjson-perl libperl-critic-perl                    # the plugin for Proxmox, and its linter
    systemd                                             # the package's units, and relays on sockets
    chromium nodejs                                     # the dashboard
)

# An ordinary user's path often lacks e2fsck, ip and nft, and a new shell may lack cargo.
export PATH=$PATH:${CARGO_HOME:-$HOME/.cargo}/bin:/usr/sbin:/sbin

as_root() {
    if [ "$(id -u)" = 0 ]; then
        "$@"
    elif command -v sudo >/dev/null; then
        sudo "$@"
    else
        echo "This needs root, and there is no sudo. Have root install the packages, and try again." >&2
        return 1
    fi
}

is_installed() {
    [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null)" = installed ]
}

candidate_version() {
    LC_ALL=C apt-cache policy "$1" | awk '/Candidate:/ { print $2 }'
}

# Asks on the terminal. With none to ask on, only KELPIE_ALLOW_DOWNGRADES=yes agrees.
may_downgrade() {
    local answer=${KELPIE_ALLOW_DOWNGRADES:-}
    echo "QEMU's packages must all have one version, so $1 would be downgraded from $2 to $3." >&2
    if [ -z "$answer" ] && [ -t 0 ]; then read -rp "Go ahead? [y/N] " answer; fi
    case $answer in y | Y | yes) return ;; esac
    echo "Nothing was installed. Install the rest of QEMU at $2 yourself, or set KELPIE_ALLOW_DOWNGRADES=yes." >&2
    return 1
}

# Installs those of the named packages that are missing.
install_packages() {
    if ! command -v apt-get >/dev/null; then
        echo "This is not Debian, so install the equivalents of these yourself: $*" >&2
        return
    fi
    local package missing=() options=(--yes --quiet --no-install-recommends --no-remove -o DPkg::Lock::Timeout=600)
    for package; do is_installed "$package" || missing+=("$package"); done
    [ ${#missing[@]} -gt 0 ] || return 0

    echo "Installing ${missing[*]}" >&2
    as_root apt-get update --quiet || return
    # QEMU's packages must all have one version, and a backport of some may be here already.
    if [[ " ${missing[*]} " =~ \ (qemu-[a-z0-9-]+)\  ]]; then
        local version installed
        version=$(candidate_version "${BASH_REMATCH[1]}")
        for package in qemu-utils qemu-block-extra; do
            is_installed $package || continue
            missing+=("$package=$version")
            installed=$(dpkg-query --show --showformat='${Version}' $package)
            if dpkg --compare-versions "$installed" gt "$version"; then
                may_downgrade $package "$installed" "$version" || return
                options+=(--allow-downgrades)
            fi
        done
    fi
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install "${options[@]}" "${missing[@]}"
}

# promtool and the test guest are downloaded, which takes package lists.
fetch_package_lists() {
    if command -v apt-get >/dev/null && [ -z "$(candidate_version linux-image-cloud-amd64)" ]; then
        as_root apt-get update --quiet
    fi
}

# Installing the package that has promtool would also start a Prometheus server, so it is only unpacked.
unpack_promtool() {
    local tools=${CARGO_TARGET_DIR:-$PWD/target}/tools
    export PATH=$PATH:$tools/usr/bin
    if command -v promtool >/dev/null; then return; fi
    mkdir -p "$tools"
    (cd "$tools" && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb)
}

# The S3 server that backups are tested against. As a dev-dependency it would change the features of tokio and
# others, so that the tests ran on other builds of them than ship.
install_s3_server() {
    local tools=${CARGO_TARGET_DIR:-$PWD/target}/tools
    [ -x "$tools/bin/s3s-fs" ] ||
        CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --features binary --root "$tools" s3s-fs@0.14.1
}

install_nextest() {
    local tools=${CARGO_TARGET_DIR:-$PWD/target}/tools
    export PATH=$tools/nextest/bin:$PATH
    # It fails if it is missing, or older than .config/nextest.toml allows.
    cargo nextest show-config version >/dev/null 2>&1 ||
        CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root "$tools/nextest" cargo-nextest@0.9.143
}

install_linters() {
    if ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
        rustup component add rustfmt clippy
    fi
    local tools=${CARGO_TARGET_DIR:-$PWD/target}/tools/python
    [ -x "$tools/bin/mypy" ] || { python3 -m venv "$tools" && "$tools/bin/pip" install --quiet ruff==0.17.9 mypy==2.5.0; }
}

ruff() { "${CARGO_TARGET_DIR:-$PWD/target}/tools/python/bin/ruff" "$@"; }
mypy() { "${CARGO_TARGET_DIR:-$PWD/target}/tools/python/bin/mypy" "$@"; }

prepare_to_build() {
    if ! command -v cargo >/dev/null; then
        echo "Kelpie needs Rust; see https://rustup.rs" >&2
        exit 1
    fi
    install_packages "${BUILD_PACKAGES[@]}"
}

prepare_to_boot_guests() {
    install_packages qemu-system-x86 e2fsprogs
    fetch_package_lists
}

prepare_to_test() {
    prepare_to_build
    # With no terminal this is CI, whose machine is there to be set up for the tests.
    [ -t 0 ] || local KELPIE_ALLOW_DOWNGRADES=${KELPIE_ALLOW_DOWNGRADES:-yes}
    install_packages "${TEST_PACKAGES[@]}"
    fetch_package_lists
    unpack_promtool
    install_nextest
    install_s3_server
    install_linters
}
