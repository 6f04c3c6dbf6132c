package PVE::Storage::Custom::Kelpie::Access;

# How this host gets and gives up one volume, or one snapshot of it: as a socket for QEMU, or as a block device.
#
# Nothing is remembered on the host. A disk's reservation says who has it, and its owner says in which of the two ways.

use v5.36;

use Digest::SHA qw(sha256_hex);
use List::Util qw(first);

use PVE::Storage::Custom::Kelpie::Command;
use PVE::Storage::Custom::Kelpie::Platform;

my $DEFAULT_SOCKET_DIR = '/var/lib/kelpie-sockets';
my $DEVICE_DIR = '/dev/kelpie';
# In seconds. A host that has just booted waits this long for its cluster, before a guest's start fails.
my $START_TIMEOUT = 180;
# Proxmox gives up a failed migration's disks as soon as it has signalled that QEMU.
my $RELEASE_TRIES = 5;
# No disk has this id.
my $NO_DISK = 0;
# From <linux/fs.h>.
my $BLKROSET = 0x125d;

# `volume` has the `disk`, its guest's `vmid`, and perhaps a `snapshot`.
sub new ($class, $scfg, %volume) {
    my $kelpie = PVE::Storage::Custom::Kelpie::Command->new($scfg);
    return bless { %volume, scfg => $scfg, kelpie => $kelpie, owner => "proxmox-$volume{vmid}" }, $class;
}

# NAME or NAME@SNAP.
sub name ($self) {
    return join '@', $self->{disk}, $self->{snapshot} // ();
}

# A socket's path has room for only 107 bytes.
sub socket_path ($self) {
    my $dir = $self->{scfg}{'kelpie-socket-dir'} // $DEFAULT_SOCKET_DIR;
    return "$dir/proxmox-$self->{vmid}-" . _digest($self->name) . '.sock';
}

# Undef unless the volume itself is mapped here. A link keeps its name when its disk is renamed or taken away, so only
# the reservation and a repeat of `map`, which goes by the disk's id, show whose it is.
sub device_path ($self) {
    return if !$self->_has_link || ($self->_mapped_at($self->details) // '') ne $self->_node;
    my $mapped = $self->{kelpie}->run(['disk', 'map', $self->{disk}, "--owner=$self->{owner}"], expect => ['device']);
    return $mapped && $self->_link;
}

# Undef if there is no such disk. The first look decides which disk is meant, and a later one of its name counts as none.
sub details ($self, %options) {
    my $found = $self->{kelpie}->run(['disk', 'show', $self->{disk}], expect => ['no_such_disk'], %options);
    $self->{id} //= $found ? $found->{id} : $NO_DISK;
    return $found && $found->{id} eq $self->{id} ? $found : undef;
}

# Runs a command that must reach the disk that is meant, or none, however often it is repeated.
sub change ($self, $words, %options) {
    $self->details if !defined $self->{id};
    return $self->{kelpie}->run([@$words, _only_disk($self->{id})], %options);
}

# Undef if the disk has no such snapshot.
sub snapshot_details ($self) {
    return first { $_->{name} eq $self->{snapshot} } @{ $self->{kelpie}->run(['snapshot', 'list', $self->{disk}]) };
}

sub open_socket ($self) {
    my $claim = '';
    if (!defined $self->{snapshot}) {
        $claim = $self->_claim;
        return if $self->_is_mapped_here($claim);
    }
    $self->_attach($claim, timeout => $START_TIMEOUT);
    die "the Kelpie node that this storage asks is not on this host\n" if !-S $self->socket_path;
    return;
}

# Gives the device's path.
sub open_device ($self) {
    my $disk = defined $self->{snapshot} ? $self->_make_view() : $self->{disk};
    if (!defined $self->{snapshot}) {
        my $claim = $self->_claim;
        if (!$self->_is_mapped_here($claim)) {
            # One that HA has taken the disk from is still there, and gives only errors.
            $self->close_device;
            $self->_end_sockets($claim);
        }
    }
    my @words = ('disk', 'map', $disk, "--owner=$self->{owner}", $self->_outage);
    $self->{kelpie}->run(\@words, timeout => $START_TIMEOUT);
    _make_read_only("$DEVICE_DIR/$disk") if defined $self->{snapshot};
    return "$DEVICE_DIR/$disk";
}

sub close_device ($self) {
    return $self->_delete_views($self->_view_prefix) if defined $self->{snapshot};
    $self->_unmap($self->{disk}) if $self->_has_link || $self->_mapped_at($self->details);
    return;
}

# After `close_device`, which leaves a disk that has been renamed since it was mapped.
sub check_has_no_device ($self) {
    return if !$self->_has_link;
    die $self->_link . " is a disk that has been renamed; run `kelpie disk unmap` with its new name\n";
}

# Ends this host's part, and no other's.
sub release ($self) {
    $self->close_device;
    my @words = $self->_detach_words;
    for (2 .. $RELEASE_TRIES) {
        return if $self->{kelpie}->run(\@words, expect => ['in_use']);
        sleep 1;
    }
    $self->{kelpie}->run(\@words);
    return;
}

# Ends the whole reservation, before the disk is renamed, rolled back or deleted. Proxmox leaves a stopped guest's disks
# active after some commands, and the guest may have moved since. It dies if anything has the disk open.
sub vacate ($self) {
    # Only a guest's start is worth shutting a client out for.
    my $claim = $self->_claim =~ /\A--(?:force|take-over)\z/ ? '--take-over' : '';
    $self->_unmap($self->{disk}) if $self->_is_mapped_here($claim);
    $self->_end_sockets($claim);
    return;
}

# For a snapshot that is about to be deleted, or all of a volume's.
sub delete_views ($self) {
    return $self->_delete_views($self->_view_prefix(every_host => 1));
}

sub _link ($self) {
    return "$DEVICE_DIR/$self->{disk}";
}

sub _has_link ($self) {
    return !defined $self->{snapshot} && -b $self->_link;
}

# This host's node, which needn't have Proxmox's name for the host.
sub _node ($self, %options) {
    return $self->{node} //=
        PVE::Storage::Custom::Kelpie::Command::checked_name($self->{kelpie}->run(['whoami'], %options)->{name});
}

sub _claim ($self) {
    my $guest = PVE::Storage::Custom::Kelpie::Platform::guest($self->{vmid});
    return PVE::Storage::Custom::Kelpie::Platform::claim($guest);
}

sub _outage ($self) {
    return '--outage=' . ($self->{scfg}{'kelpie-outage'} // 'wait');
}

sub _attach ($self, $claim, %options) {
    my @flags = ("--owner=$self->{owner}", '--socket=' . $self->socket_path, $self->_outage, '--follow', $claim || ());
    $self->{kelpie}->run(['disk', 'attach', $self->name, '--node=' . $self->_node(%options), @flags], %options);
    return;
}

sub _end_sockets ($self, $claim) {
    return if !($self->details // {})->{reservation};
    $self->_attach($claim eq '--managed' ? '' : $claim);
    $self->{kelpie}->run([$self->_detach_words]);
    return;
}

# A snapshot's socket has no owner, and is closed only if it has no client.
sub _detach_words ($self) {
    my @owner = defined $self->{snapshot} ? () : "--owner=$self->{owner}";
    return ('disk', 'detach', $self->name, '--node=' . $self->_node, @owner);
}

# The node at which the disk is this guest's device, if any.
sub _mapped_at ($self, $details) {
    my $held = $details && $details->{reservation};
    return if !$held || ($held->{owner} // '') ne "device:$self->{owner}";
    return PVE::Storage::Custom::Kelpie::Command::checked_name($held->{nodes}[0]{node});
}

# On the way, it ends the guest's device on another host, as far as the claim allows. A device can't migrate.
sub _is_mapped_here ($self, $claim) {
    my $node = $self->_mapped_at($self->details(timeout => $START_TIMEOUT)) // return 0;
    return 1 if $node eq $self->_node;
    die "$self->{disk} is a block device on $node, where its guest may be running\n"
        if $claim eq '' || $claim eq '--managed';
    my @detach = ('disk', 'detach', $self->{disk}, "--node=$node", "--owner=device:$self->{owner}");
    $self->{kelpie}->run([@detach, $claim eq '--force' ? '--force' : '--if-down'], expect => ['node_is_up'])
        // $self->_unmap($self->{disk}, "--node=$node");
    return 0;
}

sub _unmap ($self, $disk, @flags) {
    $self->{kelpie}->run(['disk', 'unmap', $disk, "--owner=$self->{owner}", @flags], expect => ['no_such_disk']);
    return;
}

# A snapshot can't be mapped, so each host that mounts one gets a clone of it: a view.
sub _view_prefix ($self, %options) {
    my @parts = ($self->{disk}, $self->{snapshot} // ());
    push @parts, PVE::Storage::Custom::Kelpie::Platform::host() if !$options{every_host};
    return $self->{scfg}{'kelpie-prefix'} . join '', 'view-', map { _digest($_) . '-' } @parts;
}

sub _make_view ($self) {
    my ($disk, $snapshot) = ($self->details, $self->snapshot_details);
    die "$self->{disk} has no snapshot $self->{snapshot}\n" if !$disk || !$snapshot;
    # One that a killed backup has left must not pass for a later snapshot of the same name. Nor is one of release
    # 0.4.0's used, since those could be written.
    my $view = $self->_view_prefix . _digest("$disk->{id} $snapshot->{content_id} read-only");
    $self->{kelpie}->run(['disk', 'clone', $self->name, $view], expect => ['name_taken']);
    return $view;
}

sub _delete_views ($self, $prefix) {
    for my $found (@{ $self->{kelpie}->run(['disk', 'list', "--prefix=$prefix"]) }) {
        my ($view, @nodes) = map { PVE::Storage::Custom::Kelpie::Command::checked_name($_) } $found->{name},
            @{ $found->{reserved_at} };
        $self->_unmap($view, "--node=$_") for @nodes;
        $self->{kelpie}->run(['disk', 'delete', $view, _only_disk($found->{id})], expect => ['no_such_disk']);
    }
    return;
}

# Before anybody is given its path, since the next job may find the same view. Proxmox mounts it with `ro,noload`.
sub _make_read_only ($path) {
    open my $device, '<', $path or die "can't open $path: $!\n";
    my $is_read_only = pack 'i', 1;
    ioctl $device, $BLKROSET, $is_read_only or die "can't make $path read-only: $!\n";
    close $device or die "can't close $path: $!\n";
    return;
}

sub _only_disk ($id) {
    return '--disk-id=' . PVE::Storage::Custom::Kelpie::Command::checked_name($id);
}

sub _digest ($text) {
    return PVE::Storage::Custom::Kelpie::Command::checked_name(substr sha256_hex($text), 0, 16);
}

1;
