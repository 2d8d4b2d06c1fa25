perl -e '
  use File::Find; use File::Path qw(make_path); use File::Temp qw(tempfile); use Fcntl qw(:flock); use IPC::Open2;
  make_path("a/b/c");
  for my $n (1 .. 4) {
    next if fork;
    open my $log, ">>", "a/b/log" or die; flock $log, LOCK_EX or die $!; print $log "$n\n"; exit $n;
  }
  $sum += $? >> 8 while wait > 0;
  print "$sum ", `sort a/b/log`;
  my ($file, $name) = tempfile(UNLINK => 1); print $file "temporary\n"; close $file; system "cat", $name;
  open2(my $out, my $in, "rev"); print $in "olleh\n"; close $in; print <$out>;
  find({wanted => sub { print "$File::Find::name\n" }, preprocess => sub { sort @_ }}, "a");'
perl -i.old -pe 's/\d/x/' a/b/log; cat a/b/log; sort a/b/log.old
