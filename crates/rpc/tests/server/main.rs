//! The server and the client, over real sockets, on a chain whose blocks each test confirms itself.

mod absences;
mod access;
mod block_times;
mod chain;
mod clients;
mod completeness;
mod contradictions;
mod drain;
mod fairness;
mod feeds;
mod isolation;
mod overload;
mod payments;
mod private_nonces;
mod protocol;
mod read_budgets;
mod reads;
mod staleness;
mod stored_history;
mod submissions;
mod subscriptions;
mod successors;
mod support;
mod tls;
mod tokens;
mod topic_limits;
