# Small writes that follow or replace each other join in one record. Readers, looks at the size and
# time, seeks and a second writer come in between.
cat >rewrites.py <<'END'
import hashlib, os, random, time
random.seed(1)
pages, log = os.open("pages", os.O_RDWR | os.O_CREAT), os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
stream = os.dup(os.open("stream", os.O_RDWR | os.O_CREAT))
seen = hashlib.sha256()
for turn in range(20000):
    size, fd = random.choice([1, 100, 4096, 4096, 4096]), random.choice([pages] * 6 + [log, stream])
    for _ in range(random.choice([1, 1, 5])):
        data = random.randbytes(size)
        os.pwrite(fd, data, 4096 * random.randrange(80)) if fd == pages else os.write(fd, data[:99])
    seen.update(os.pread(pages, random.choice([10, 4096, 20000]), 4096 * random.randrange(80)))
    what = random.randrange(1500)
    if what < 5: seen.update(b"%d %d" % (os.fstat(fd).st_size, os.lseek(fd, 0, os.SEEK_CUR)))
    if what == 5: os.ftruncate(pages, 4096 * random.randrange(60, 80))
    if what == 6: os.lseek(stream, -min(50, os.lseek(stream, 0, os.SEEK_CUR)), os.SEEK_CUR)
    if what == 7: os.utime(pages, (1, 1)); os.pwrite(pages, data, 0); assert os.fstat(pages).st_mtime > 1
    if what == 8: os.system("echo other >>log; dd if=log of=pages count=9 conv=notrunc status=none; cksum pages")
print(seen.hexdigest())
END
/usr/bin/python3 -BIS rewrites.py; cksum pages log stream
