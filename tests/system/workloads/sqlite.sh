for mode in delete wal; do
  sqlite3 $mode.db "pragma journal_mode=$mode; create table t(n, text);"
  for writer in 1 2; do
    for n in 1 2 3; do echo "insert into t values($writer$n, zeroblob(9000));"; done | sqlite3 -cmd '.timeout 100000' $mode.db &
  done
  wait
  sqlite3 $mode.db 'begin; delete from t; rollback; vacuum; select count(*), sum(n) from t; pragma integrity_check'
done
