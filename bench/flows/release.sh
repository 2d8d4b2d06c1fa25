# A release script: rsync, tar, threaded zstd and xz, checksums, and a trial of the archive
create() { text_tree 1500; }
edit() { edit_text_tree "$1"; }
work() {
  rsync -a --checksum --delete tree/ stage/
  (cd stage && find . -type f -print0 | sort -z | xargs -0 sha256sum) >SUMS
  tar -cf - stage | zstd -T4 -f -o release.tar.zst
  tar -cf - stage | xz -1 -T4 >release.tar.xz
  rm -rf trial && mkdir trial && tar -xf release.tar.zst -C trial
  (cd trial/stage && sha256sum --quiet -c ../../SUMS)
  df -h .
}
check() { sha256sum SUMS; diff -r tree trial/stage; }
