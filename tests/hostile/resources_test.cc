// What one user, or a stranger, can make a server hold. bench/attacks.py times the stalls.
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <list>
#include <thread>

#include "base/log.h"
#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

uint64_t resident_bytes(const Lab& lab) {
  uint64_t pid = 0, size = 0, resident = 0;
  std::ifstream(lab.folder() + "/server-1/pid") >> pid;
  std::ifstream(concat("/proc/", pid, "/statm")) >> size >> resident;
  return resident * kPage;
}

// Begins a message of nearly the largest size on both lanes of each connection, and ends none.
constexpr std::string_view kUnfinishedMessages = R"(
import socket, ssl, sys, threading, time
host, port = sys.argv[1].rsplit(":", 1)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain(sys.argv[2] + "/cert.pem", sys.argv[2] + "/key.pem")
def send(peer):
    try:
        for lane in 0, 1:
            for _ in range(511): peer.sendall(bytes([255, 255, lane]) + bytes(65535))
    except TimeoutError: pass
peers = [tls.wrap_socket(socket.create_connection((host, int(port)), 2)) for _ in range(32)]
threads = [threading.Thread(target=send, args=[peer]) for peer in peers]
for thread in threads: thread.start()
for thread in threads: thread.join()
print("sent", flush=True)
while True:
    time.sleep(0.1)
    print(flush=True)
)";

TEST(Resources, UnfinishedMessagesTakeOnlyTheirUsersBudget) {
  Lab lab;
  lab.add_user("eve", "1003:1003");
  const auto alice = lab.session("alice", "1001:1001");
  const uint64_t before = resident_bytes(lab);
  std::ofstream(lab.scratch() + "/send.py") << kUnfinishedMessages;
  const std::string command = concat("exec 2>/dev/null /usr/bin/python3 ", lab.scratch(),
                                     "/send.py ", lab.address(1), " ", lab.credentials("eve"));
  const std::unique_ptr<FILE, int (*)(FILE*)> eve(::popen(command.c_str(), "r"), ::pclose);
  ASSERT_EQ(std::fgetc(eve.get()), 's');

  // Strings grow by doubling, and what they have left behind is not given back at once.
  EXPECT_LT(resident_bytes(lab) - before, 4 * (kUserMessageBytes + 2 * kMaxMessageBytes));
  alice->create(Ino::root, "large", S_IFREG | 0644, std::string(8 * kMiB, 'x'));
}

TEST(Resources, AUserWhoSendsMoreThanHisBudgetAtOnceIsOnlySlowed) {
  Lab lab;
  lab.add_user("farm", "1001:1001");
  const std::string bytes(kMaxMessageBytes * 3 / 4, 'x');
  std::list<std::jthread> machines;
  for (size_t n = 0; n * bytes.size() < 2 * kUserMessageBytes; n++) {
    machines.emplace_back([&, n, client = std::shared_ptr(lab.session("farm"))] {
      client->create(Ino::root, std::to_string(n), S_IFREG | 0644, bytes);
    });
  }
}

TEST(Resources, WatchesOnManyConnectionsTakeNoGreatMemory) {
  Lab lab;
  lab.add_user("eve", "1003:1003");
  const auto ann = lab.session("ann", "1001:1001"), bob = lab.session("bob", "1002:1002");
  const uint64_t before = resident_bytes(lab);
  std::vector<std::unique_ptr<RawClient>> eves;
  for (uint64_t number = 2; eves.size() < 120;) {
    Watch watch;
    while (watch.folders.size() < kMaxWatches - 1) watch.folders.push_back(Ino{number++});
    RawClient& eve = *eves.emplace_back(lab.session("eve"));
    eve.send(watch);
    ASSERT_EQ(eve.ask(FetchSpace{}).error, 0);
  }
  bob->create(Ino::root, "news", S_IFREG | 0644);
  EXPECT_TRUE(ann->wait_until([&] { return ann->has_heard("news"); }));
  EXPECT_LT(resident_bytes(lab), before + kGiB);
}

}  // namespace
}  // namespace ahead::hostile
