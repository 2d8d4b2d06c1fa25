# SQLite in WAL mode, with two writers at once
create() { sqlite3 db 'pragma journal_mode = wal; create table t(a, b)'; edit 0; }
edit() { seq -f "insert into t values (%g + $1, randomblob(200));" 1500 >rows.sql; }
work() {
  sqlite3 -bail -cmd '.timeout 600000' db <rows.sql &
  sqlite3 -bail -cmd '.timeout 600000' db <rows.sql
  wait $!
}
check() { sqlite3 db 'pragma integrity_check; select count(*), sum(a) from t'; }
