// A client that asks for much and reads nothing, as a backup to a hung disk does.
#include <gmock/gmock.h>

#include "hostile/lab.h"

namespace ahead::hostile {
namespace {

double bytes_fetched(const Lab& lab) {
  const std::string host = lab.address(1).substr(0, lab.address(1).find(':'));
  const Output page =
      shell("/usr/bin/python3 -c 'import urllib.request as web; print(web.urlopen(\"http://" +
            host + ":17439/metrics\").read().decode())'");
  const std::string name = "\nahead_fetched_bytes_total ";
  return std::stod(page.text.substr(page.text.find(name) + name.size()));
}

TEST(SlowReader, IsSentLittleAndDelaysNobody) {
  Lab lab;
  lab.mount("client", "1001:1001", "--mbit 0");
  ASSERT_EQ(lab.on_mount("client", "head -c 64M /dev/urandom >big").status, 0);
  const std::unique_ptr<RawClient> stuck = lab.session("root", "0:0");
  stuck->connection().pause_reading();
  stuck->send(Request{.id = 1000, .question = FetchBackup{}, .bulk = true});

  ASSERT_TRUE(stuck->wait_until([&] { return bytes_fetched(lab) > 4e6; }));
  EXPECT_EQ(lab.on_mount("client", "for i in $(seq 300); do echo $i >f; done; cat f").text,
            "300\n");
  EXPECT_LT(bytes_fetched(lab), 32e6);
}

}  // namespace
}  // namespace ahead::hostile
