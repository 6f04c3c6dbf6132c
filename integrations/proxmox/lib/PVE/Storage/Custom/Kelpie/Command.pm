package PVE::Storage::Custom::Kelpie::Command;

# Runs `kelpie` for one storage. Only a refusal that the caller expects comes back as an answer, and all else dies.
# So no error or timeout can be taken for "absent".

use v5.36;

use JSON ();
use List::Util qw(any max);

use PVE::Tools ();

my $PROGRAM = '/usr/bin/kelpie';

my $DEFAULT_API = '127.0.0.1:341';
my $DEFAULT_SECRET_FILE = '/etc/kelpie/secret';
# In seconds. Proxmox ends whatever has held a storage's lock for a minute.
my $DEFAULT_TIMEOUT = 50;
# `kelpie` exits with this if too few nodes answered, or a change may have been made.
my $EXIT_UNKNOWN = 3;

# For tests, whose program isn't installed.
sub use_program ($path) {
    $PROGRAM = $path;
    return;
}

sub new ($class, $scfg) {
    my @flags = (
        '--json',
        '--api=' . ($scfg->{'kelpie-api'} // $DEFAULT_API),
        '--secret-file=' . ($scfg->{'kelpie-secret-file'} // $DEFAULT_SECRET_FILE),
    );
    return bless { flags => \@flags }, $class;
}

# Gives the command's JSON, or else undef and the name of a refusal that is among `expect`.
# It is repeated while the node or the cluster is away, for up to `timeout` seconds, so it must be safe to repeat.
sub run ($self, $words, %options) {
    my $deadline = time + ($options{timeout} // $DEFAULT_TIMEOUT);
    my ($reply, $failure) = $self->_try($words, $deadline);
    while ($failure && _may_pass($failure) && time + 1 < $deadline) {
        sleep 1;
        ($reply, $failure) = $self->_try($words, $deadline);
    }
    return $reply if !$failure;

    my $refusal = _refusal($failure);
    die "$failure->{message}\n" if !any { $_ eq $refusal } @{ $options{expect} // [] };
    return wantarray ? (undef, $refusal) : undef;
}

# For a disk's contents. `input` and `output` are as PVE::Tools::run_command has them.
sub stream ($self, $words, %handles) {
    my @flags = grep { $_ ne '--json' } @{ $self->{flags} };
    PVE::Tools::run_command([$PROGRAM, @flags, @$words], %handles);
    return;
}

# Runs a command that makes something and takes --label. A name that is taken counts as made only if `find` gives
# something with this call's own label, which an attempt whose answer was lost has left.
sub create ($self, $words, $find) {
    my $request = random_hex(8);
    return if $self->run([@$words, "--label=proxmox/request=$request"], expect => ['name_taken']);
    my $found = $find->() // {};
    return if ($found->{labels}{'proxmox/request'} // '') eq $request;
    die "kelpie @$words: that name is taken\n";
}

sub random_hex ($bytes) {
    # Proxmox's workers are forked, and so may share the state of Perl's own generator.
    open my $source, '<:raw', '/dev/urandom' or die "can't open /dev/urandom: $!\n";
    sysread($source, my $random, $bytes) == $bytes or die "can't read /dev/urandom: $!\n";
    close $source or die "can't close /dev/urandom: $!\n";
    return checked_name(unpack 'H*', $random);
}

# Whatever goes into a command as a name passes through here. That also satisfies the taint checks of Proxmox's daemons.
sub checked_name ($text) {
    my ($name) = $text =~ /\A([A-Za-z0-9][A-Za-z0-9._-]{0,127})\z/;
    return $name // die "'$text' is not a valid name for Kelpie\n";
}

sub _try ($self, $words, $deadline) {
    my ($output, $last_error) = ('', '');
    my $status = PVE::Tools::run_command(
        [$PROGRAM, @{ $self->{flags} }, @$words],
        outfunc => sub ($line) { $output .= $line },
        errfunc => sub ($line) { $last_error = $line },
        timeout => max(1, $deadline - time),
        noerr => 1,
    );
    return JSON::decode_json($output) if $status == 0;
    my $failure = eval { JSON::decode_json($last_error) };
    die "kelpie @$words failed, with status $status: $last_error\n" if ref $failure ne 'HASH';
    return (undef, $failure);
}

sub _may_pass ($failure) {
    return $failure->{exit_status} == $EXIT_UNKNOWN
        || any { $failure->{error} eq $_ } qw(unreachable unavailable joining busy);
}

# A refusal is a name, or an object with that one key.
sub _refusal ($failure) {
    my $refused = ref $failure->{error} ? $failure->{error}{refused} : undef;
    return ref $refused ? (keys %$refused)[0] : $refused // '';
}

1;
