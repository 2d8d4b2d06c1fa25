// Which of a connection's requests and answers go in the audit log (base/audit_log.h).
#pragma once

#include "wire/net/audit.h"
#include "wire/protocol/messages.h"

namespace ahead::server {

// Administrative requests, as they arrive. One that is then refused gets a second line.
void audit_request(const Connection& connection, const Request::Question& question);

// Answers that refuse the user something.
void audit_answer(const Connection& connection, const Reply& reply);
void audit_answer(const Connection& connection, const Judgement& judgement);

}  // namespace ahead::server
