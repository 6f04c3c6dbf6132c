package PVE::Storage::Custom::KelpiePlugin;

# Kelpie as a storage of Proxmox VE: its volumes' names, and the methods of the storage API. docs/proxmox.md is the manual.
#
# A volume is the disk whose name is the storage's prefix and then its own. Any method may be killed and repeated.

use v5.36;

use List::Util qw(any max min);

use PVE::Storage::Custom::Kelpie::Access;
use PVE::Storage::Custom::Kelpie::Command;
use PVE::Storage::Custom::Kelpie::Platform;

use parent 'PVE::Storage::Plugin';

# From the first on, a plugin can have QEMU reconnect.
my ($API_MIN, $API_MAX) = (12, 17);
# In seconds: how long QEMU holds requests back for a node that is restarting.
my $RECONNECT_DELAY = 86_400;
# What a template's clones come from. No snapshot of Proxmox's own has a dot.
my $TEMPLATE = 'proxmox.template';
# In seconds. Every host asks every ten, and to answer, a node asks all others and lists all disks.
my ($SPACE_LIFE, $SPACE_TIMEOUT) = (300, 5);
my $TRASH_TIME = '[1-9][0-9]{0,3}[smhd]';
# An import or a restore fills a disk with such a name, which begins as its volume's will.
my $DRAFT_NAME = qr/.*[.](?:importing|restoring)-[0-9a-f]{16}\z/;
my $VOLUME_NAME = qr/\A(?!$DRAFT_NAME)((vm|base)-([1-9][0-9]{0,8})-[A-Za-z0-9._-]+)\z/;

# So that Proxmox never copies a disk in order to move its guest.
push @PVE::Storage::Plugin::SHARED_STORAGE, 'kelpie';

sub api ($class) {
    return max($API_MIN, min(PVE::Storage::APIVER(), $API_MAX));
}

sub type ($class) {
    return 'kelpie';
}

sub plugindata ($class) {
    return {
        content => [{ images => 1, rootdir => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
        meta => { 'display-name' => 'Kelpie' },
    };
}

sub properties ($class) {
    my $path = '(?:/[A-Za-z0-9._-]+)+';
    return {
        'kelpie-prefix' => {
            description => "How the names of this storage's disks begin. By default it is made up, and new.",
            type => 'string',
            pattern => '[A-Za-z0-9][A-Za-z0-9._-]{0,39}',
        },
        'kelpie-outage' => {
            description => 'Whether a request that the cluster can not serve waits, or fails after 25 seconds.',
            type => 'string',
            enum => ['wait', 'fail'],
            default => 'wait',
        },
        'kelpie-trash' => {
            description => "How long a deleted volume stays in Kelpie's trash, such as 7d. By default it goes at once.",
            type => 'string',
            pattern => $TRASH_TIME,
        },
        'kelpie-api' => {
            description => "The API of each host's own node.",
            type => 'string',
            default => '127.0.0.1:341',
        },
        'kelpie-secret-file' => {
            description => "The file with the cluster's secret.",
            type => 'string',
            pattern => $path,
            default => '/etc/kelpie/secret',
        },
        'kelpie-socket-dir' => {
            description => "A socket-dir of each host's own node.",
            type => 'string',
            pattern => $path,
            maxLength => 64,
            default => '/var/lib/kelpie-sockets',
        },
    };
}

sub options ($class) {
    my @optional = (keys %{ $class->properties }, qw(nodes disable content shared bwlimit));
    return { (map { $_ => { optional => 1 } } @optional), 'kelpie-prefix' => { optional => 1, fixed => 1 } };
}

my sub kelpie ($scfg) {
    return PVE::Storage::Custom::Kelpie::Command->new($scfg);
}

my sub disk_name ($scfg, $name) {
    my $prefix = $scfg->{'kelpie-prefix'} // die "this storage needs a kelpie-prefix in storage.cfg\n";
    return PVE::Storage::Custom::Kelpie::Command::checked_name($prefix . $name);
}

my sub access ($class, $scfg, $volname, $snapshot = undef) {
    my (undef, $name, $vmid) = $class->parse_volname($volname);
    $snapshot = length $snapshot ? PVE::Storage::Custom::Kelpie::Command::checked_name($snapshot) : undef;
    my %volume = (disk => disk_name($scfg, $name), vmid => $vmid, snapshot => $snapshot);
    return PVE::Storage::Custom::Kelpie::Access->new($scfg, %volume);
}

# A template is read through its snapshot, so any number of hosts can at once, and none can write it.
my sub contents ($class, $scfg, $volname, $snapshot) {
    my $is_base = ($class->parse_volname($volname))[5];
    return access($class, $scfg, $volname, $snapshot || ($is_base ? $TEMPLATE : undef));
}

my sub check_is_for ($class, $volname, $vmid) {
    my (undef, undef, $owner, undef, undef, $is_base) = $class->parse_volname($volname);
    die "illegal name '$volname': it should begin with 'vm-$vmid-'\n" if $is_base || $owner != $vmid;
    return;
}

my sub checked_size ($bytes) {
    my ($size) = $bytes =~ /\A([0-9]+)\z/;
    return '--size=' . ($size // die "'$bytes' is not a valid size\n");
}

# Two Proxmox clusters have the same guests' ids, and each deletes what it takes for its own guest's.
sub on_add_hook ($class, $storeid, $scfg, @) {
    $scfg->{'kelpie-prefix'} //= substr($storeid, 0, 24) . '-' . PVE::Storage::Custom::Kelpie::Command::random_hex(4) . '-';
    kelpie($scfg)->run(['whoami'], timeout => $SPACE_TIMEOUT) if !$scfg->{nodes} && !$scfg->{disable};
    return;
}

sub activate_storage ($class, @) {
    return 1;
}

sub deactivate_storage ($class, @) {
    return 1;
}

sub status ($class, $storeid, $scfg, @) {
    state %known;
    if (!$known{$storeid} || abs(time - $known{$storeid}{at}) >= $SPACE_LIFE) {
        $known{$storeid} = { %{ kelpie($scfg)->run(['df', '--quick'], timeout => $SPACE_TIMEOUT) }, at => time };
    }
    return (@{ $known{$storeid} }{qw(usable_bytes free_bytes used_bytes)}, 1);
}

sub parse_volname ($class, $volname) {
    my ($name, $kind, $vmid) = $volname =~ $VOLUME_NAME or die "unable to parse Kelpie volume name '$volname'\n";
    return ('images', $name, $vmid, undef, undef, $kind eq 'base', 'raw');
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $vollist = undef, @) {
    my $owner = defined $vmid && !$vollist ? "$vmid-" : '';
    my $prefix_length = length $scfg->{'kelpie-prefix'};
    my @disks = map { @{ kelpie($scfg)->run(['disk', 'list', '--prefix=' . disk_name($scfg, "$_-$owner")]) } } qw(base vm);
    my @images;
    for my $disk (grep { !$_->{labels}{'kelpie/deleted'} } @disks) {
        my ($name, undef, $guest) = substr($disk->{name}, $prefix_length) =~ $VOLUME_NAME or next;
        next if $vollist && !any { $_ eq "$storeid:$name" } @$vollist;
        my %used = $disk->{usage} ? (used => $disk->{usage}{own_bytes}) : ();
        push @images,
            { volid => "$storeid:$name", vmid => $guest, format => 'raw', size => $disk->{size}, ctime => $disk->{created}, %used };
    }
    return \@images;
}

sub volume_size_info ($class, $scfg, $storeid, $volname, @) {
    my $disk = access($class, $scfg, $volname)->details // die "volume '$volname' does not exist\n";
    return wantarray ? ($disk->{size}, 'raw', $disk->{allocated}, undef) : $disk->{size};
}

# The size is in KiB.
sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $volname, $size, @) {
    die "unsupported format '$format'\n" if $format ne 'raw';
    $volname ||= $class->find_free_diskname($storeid, $scfg, $vmid);
    check_is_for($class, $volname, $vmid);
    my $new = access($class, $scfg, $volname);
    kelpie($scfg)->create(['disk', 'create', $new->name, checked_size($size * 1024)], sub { $new->details });
    return $volname;
}

my sub checked_trash ($time) {
    my ($checked) = $time =~ /\A($TRASH_TIME)\z/;
    return '--trash=' . ($checked // die "'$time' is not a valid kelpie-trash\n");
}

sub free_image ($class, $storeid, $scfg, $volname, @) {
    my @trash = map { checked_trash($_) } $scfg->{'kelpie-trash'} // ();
    my $volume = access($class, $scfg, $volname);
    $volume->vacate;
    contents($class, $scfg, $volname, undef)->release if ($class->parse_volname($volname))[5];
    $volume->delete_views;
    $volume->change(['disk', 'delete', $volume->name, '--with-snapshots', @trash], expect => [qw(no_such_disk in_trash)]);
    return;
}

# An attempt whose answer was lost leaves the same disk under the new name.
my sub rename_disk ($old, $new) {
    my $id = ($old->details // die $old->name . " doesn't exist\n")->{id};
    return if $old->change(['disk', 'rename', $old->name, $new->name], expect => [qw(no_such_disk name_taken)]);
    my $found = $new->details;
    return if $found && $found->{id} eq $id;
    my ($name, $why) = ($old->name, $found ? $new->name . ' exists' : 'it has gone');
    die "can't rename $name: $why\n";
}

sub rename_volume ($class, $scfg, $storeid, $volname, $vmid, $new_volname = undef, @) {
    $new_volname ||= $class->find_free_diskname($storeid, $scfg, $vmid);
    die "can't rename a template's volume\n" if any { ($class->parse_volname($_))[5] } $volname, $new_volname;
    my $volume = access($class, $scfg, $volname);
    $volume->vacate;
    $volume->delete_views;
    rename_disk($volume, access($class, $scfg, $new_volname));
    return "$storeid:$new_volname";
}

# The new name comes last, so a volume that has it is whole.
sub create_base ($class, $storeid, $scfg, $volname, @) {
    die "'$volname' is a template's volume already\n" if ($class->parse_volname($volname))[5];
    my $base_volname = $volname =~ s/\Avm-/base-/r;
    my ($volume, $base) = map { access($class, $scfg, $_) } $volname, $base_volname;
    # Proxmox was killed before it had noted the new name.
    return $base_volname if !$volume->details && contents($class, $scfg, $base_volname, undef)->snapshot_details;
    $volume->vacate;
    # The guest may have run since an earlier attempt took one.
    $class->volume_snapshot_delete($scfg, $storeid, $volname, $TEMPLATE);
    $class->volume_snapshot($scfg, $storeid, $volname, $TEMPLATE);
    rename_disk($volume, $base);
    return $base_volname;
}

# A clone's name doesn't say where it came from, since it is unharmed if that is deleted.
sub clone_image ($class, $scfg, $storeid, $volname, $vmid, $snapshot = undef, @) {
    die "only a template or a snapshot can be cloned\n" if !$snapshot && !($class->parse_volname($volname))[5];
    my $new_volname = $class->find_free_diskname($storeid, $scfg, $vmid);
    my ($source, $new) = (contents($class, $scfg, $volname, $snapshot), access($class, $scfg, $new_volname));
    kelpie($scfg)->create(['disk', 'clone', $source->name, $new->name], sub { $new->details });
    return $new_volname;
}

sub volume_resize ($class, $scfg, $storeid, $volname, $size, $running = 0, $snapshot = undef, @) {
    my (undef, undef, $vmid, undef, undef, $is_base) = $class->parse_volname($volname);
    die "a snapshot or a template's volume can't grow; grow its clones\n" if $snapshot || $is_base;
    my $volume = access($class, $scfg, $volname);
    $volume->change(['disk', 'resize', $volume->name, checked_size($size), $running ? '--reconnect' : ()]);
    PVE::Storage::Custom::Kelpie::Platform::make_qemu_reconnect($vmid, $volume->socket_path) if $running;
    return;
}

sub volume_snapshot ($class, $scfg, $storeid, $volname, $snapshot, @) {
    my $new = access($class, $scfg, $volname, $snapshot);
    kelpie($scfg)->create(['snapshot', 'create', $new->name], sub { $new->snapshot_details });
    return;
}

sub volume_snapshot_delete ($class, $scfg, $storeid, $volname, $snapshot, @) {
    my $old = access($class, $scfg, $volname, $snapshot);
    $old->delete_views;
    $old->release;
    $old->change(['snapshot', 'delete', $old->name], expect => ['no_such_snapshot']);
    return;
}

# Later snapshots stay, so none stands in the way. Proxmox asks before it stops and locks the guest.
sub volume_rollback_is_possible ($class, $scfg, $storeid, $volname, $snapshot, @) {
    return 1 if access($class, $scfg, $volname, $snapshot)->snapshot_details;
    die "volume '$volname' has no snapshot '$snapshot'\n";
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $volname, $snapshot, @) {
    my $volume = access($class, $scfg, $volname);
    $volume->vacate;
    $volume->change(['snapshot', 'rollback', access($class, $scfg, $volname, $snapshot)->name]);
    return;
}

sub volume_snapshot_info ($class, $scfg, $storeid, $volname, @) {
    my $all = kelpie($scfg)->run(['snapshot', 'list', access($class, $scfg, $volname)->name]);
    my @own = grep { $_->{name} ne $TEMPLATE } @$all;
    return { map { $_->{name} => { id => $_->{content_id}, timestamp => $_->{created} } } @own };
}

# A container's snapshot is mounted without replaying its journal.
sub volume_snapshot_needs_fsfreeze (@) {
    return 1;
}

sub volume_has_feature ($class, $scfg, $feature, $storeid, $volname, $snapshot = undef, @) {
    my %features = (
        snapshot => [qw(snapshot clone copy)],
        template => [qw(clone copy sparseinit)],
        volume => [qw(snapshot template copy sparseinit rename)],
    );
    my $kind = $snapshot ? 'snapshot' : ($class->parse_volname($volname))[5] ? 'template' : 'volume';
    return (any { $_ eq $feature } @{ $features{$kind} }) ? 1 : undef;
}

sub activate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my $guest = PVE::Storage::Custom::Kelpie::Platform::guest(($class->parse_volname($volname))[2]);
    # Proxmox maps a container's volumes as it needs them.
    contents($class, $scfg, $volname, $snapshot)->open_socket if ($guest->{type} // '') ne 'lxc';
    return 1;
}

sub deactivate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    contents($class, $scfg, $volname, $snapshot)->release;
    return 1;
}

sub map_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    return contents($class, $scfg, $volname, $snapshot)->open_device;
}

sub unmap_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    my $volume = contents($class, $scfg, $volname, $snapshot);
    $volume->close_device;
    $volume->check_has_no_device;
    return 1;
}

sub path ($class, $scfg, $volname, $storeid = undef, $snapshot = undef, @) {
    my ($vtype, undef, $vmid) = $class->parse_volname($volname);
    my $volume = contents($class, $scfg, $volname, $snapshot);
    my $options = PVE::Storage::Custom::Kelpie::Platform::is_building_drive_option() ? ",file.reconnect-delay=$RECONNECT_DELAY" : '';
    my $path = $volume->device_path // 'nbd+unix:///?socket=' . $volume->socket_path . $options;
    return wantarray ? ($path, $vmid, $vtype) : $path;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine_version = undef, $options = {}, @) {
    my $volume = contents($class, $scfg, $volname, $options->{'snapshot-name'});
    my $device = $volume->device_path;
    return { driver => 'host_device', filename => $device } if defined $device;
    my $server = { type => 'unix', path => $volume->socket_path };
    return { driver => 'nbd', server => $server, 'reconnect-delay' => 0 + $RECONNECT_DELAY };
}

sub volume_export_formats ($class, $scfg, $storeid, $volname, $snapshot, $base_snapshot, $with_snapshots, @) {
    return $with_snapshots || defined $base_snapshot ? () : ('raw+size');
}

sub volume_import_formats ($class, @arguments) {
    return $class->volume_export_formats(@arguments);
}

my sub check_stream ($class, $format, $base_snapshot, $with_snapshots) {
    return if $format eq 'raw+size' && !$with_snapshots && !defined $base_snapshot;
    die "a Kelpie volume is sent only as raw+size, whole and without its snapshots\n";
}

sub volume_export ($class, $scfg, $storeid, $handle, $volname, $format, $snapshot, $base_snapshot, $with_snapshots, @) {
    check_stream($class, $format, $base_snapshot, $with_snapshots);
    my $source = contents($class, $scfg, $volname, $snapshot);
    # Proxmox has activated it, and a reserved disk can't be exported. This is refused if a guest is using it.
    $source->release;
    my $details = ($source->name =~ /@/ ? $source->snapshot_details : $source->details);
    PVE::Storage::Plugin::write_common_header($handle, ($details // die $source->name . " doesn't exist\n")->{size});
    kelpie($scfg)->stream(['disk', 'export', $source->name, '-'], output => '>&' . fileno $handle);
    return;
}

sub volume_import ($class, $scfg, $storeid, $handle, $volname, $format, $snapshot, $base_snapshot, $with_snapshots,
    $may_rename = 0, @)
{
    check_stream($class, $format, $base_snapshot, $with_snapshots);
    my (undef, undef, $vmid, undef, undef, $is_base) = $class->parse_volname($volname);
    # A template's volume arrives as a plain one.
    $volname =~ s/\Abase-/vm-/;
    if (any { access($class, $scfg, $_)->details } $volname, $volname =~ s/\Avm-/base-/r) {
        die "volume '$volname' already exists\n" if !$may_rename;
        $volname = $class->find_free_diskname($storeid, $scfg, $vmid);
    }
    my @words = ('disk', 'import', '-', access($class, $scfg, $volname)->name, '--format=raw');
    my $size = checked_size(PVE::Storage::Plugin::read_common_header($handle));
    kelpie($scfg)->stream([@words, $size], input => '<&' . fileno($handle), output => '>&STDERR');
    return "$storeid:" . ($is_base ? $class->create_base($storeid, $scfg, $volname) : $volname);
}

1;
