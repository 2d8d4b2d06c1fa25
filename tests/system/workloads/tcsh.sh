cat >flow.csh <<'END'
foreach n (1 2 3)
  echo $n >! file$n
  set words = `cat file* | wc -l`
  if (-e file2) echo "$n $words"
end
(sleep 0.05; cat file1) >& late &
wait
cat late - <<HERE
$words
HERE
END
tcsh -f flow.csh | grep -v '^\['
