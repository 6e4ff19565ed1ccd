#pragma once

#include <string>

// Shows that the holder of a token also has the key of the cluster's authority, which no node has.
// Keys and certificates are in PEM. Both functions throw Failure if theirs cannot be read.
namespace farsolve::net::tls {

// ECDSA with SHA-256 of "farsolve recover TOKEN", in hex.
std::string prove_key(const std::string& key, const std::string& token);
bool proves_key(const std::string& proof, const std::string& certificate, const std::string& token);

}  // namespace farsolve::net::tls
