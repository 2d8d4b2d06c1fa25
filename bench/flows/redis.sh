# A script starts Redis, records each test's result there with redis-cli, and stops it
create() { mkdir tests; for i in $(seq 60); do seq "$i" 5 90000 >"tests/$i"; done; edit 0; }
edit() { echo "$1" >>tests/9; }
work() {
  port=$(/usr/bin/python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
  redis-server --bind 127.0.0.1 --port "$port" --appendonly yes --logfile redis.log &
  until redis-cli -p "$port" ping 2>/dev/null | grep -q PONG; do sleep 0.01; done
  for test in tests/*; do sort -rn "$test" | cksum >result; redis-cli -p "$port" hset results "$test" "$(cat result)"; done
  redis-cli -p "$port" hvals results | sort >all; redis-cli -p "$port" shutdown; wait
}
check() { cksum <all; }
