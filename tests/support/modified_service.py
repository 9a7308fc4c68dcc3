"""A dishonest operator's API server: a proxy for a LocalCluster that alters responses, and holds its key."""

import contextlib
import functools
import http.server
import ssl
import threading
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from guildhall.accounting.pay.settlement import Settlement
from guildhall.accounting.profiles import Profile
from guildhall.config import ApiConfig, load_config
from guildhall.proofs.checkpoints import AuditedCheckpoint, Proof, SignedAttestation, SignedCheckpoint
from guildhall.proofs.entry_digests import EMPTY_DIGEST, encode_rows, extend_digest
from guildhall.proofs.merkle import compute_root
from guildhall.proofs.signatures import derive_service_key, encode_public_key, sign_message
from guildhall.proofs.verification.entries import convert_entries
from guildhall.schemas import Balance, EntryPage, SigningContext
from guildhall.transport.certificates import Authority
from tests.support.api import open_http

RESPONSE_TYPES = {
    "proof": Proof,
    "entries": EntryPage,
    "settlement": Settlement,
    "balance": Balance,
    "latest": AuditedCheckpoint,
    "profile": Profile,
    "signing-context": SigningContext,
}


class ModifiedService:
    """alterations maps the last segment of a path in RESPONSE_TYPES to a function of the decoded response."""

    def __init__(self, cluster):
        self.alterations = {}
        self.url = None
        self._cluster = cluster
        self._config = load_config(cluster.get_config_path("api-0"), ApiConfig)
        authority = Authority.load(self._config.agent_ca_file, self._config.agent_ca_key_file)
        self.key = derive_service_key(authority.key)

    @contextlib.contextmanager
    def serve_requests(self):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self._config.https_tls.certificate_file, self._config.https_tls.key_file)
        with open_http(self._cluster) as upstream:
            handler = functools.partial(_Handler, upstream, self.alterations)
            with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
                server.socket = context.wrap_socket(server.socket, server_side=True)
                self.url = f"https://127.0.0.1:{server.server_port}"
                threading.Thread(target=server.serve_forever, args=(0.02,)).start()
                try:
                    yield self
                finally:
                    server.shutdown()

    def sign_body(self, body, **fields):
        body = replace(body, service_key=encode_public_key(self.key), **fields)
        return SignedCheckpoint(body, sign_message(self.key, body))

    def sign_leaf(self, proof, **fields):
        """Return a valid proof of a checkpoint in which the leaf has fields."""
        leaf, body = replace(proof.leaf, **fields), proof.checkpoint.body
        path = [bytes.fromhex(node) for node in proof.path]
        root = compute_root(leaf.encode_salted(proof.salt), proof.index, body.member_count, path)
        checkpoint = self.sign_body(body, root=root.hex())
        attestation = proof.attestation
        if attestation:
            statement = replace(attestation.body, checkpoint_sha256=checkpoint.body.compute_sha256())
            attestation = SignedAttestation(statement, sign_message(self.key, statement))
        return replace(proof, checkpoint=checkpoint, leaf=leaf, attestation=attestation)

    def forge_profile(self, version, rules):
        """State and sign rules for version, which must be the member's latest."""

        def alter_proof(proof):
            opening = replace(proof.profile, rules=rules)
            return self.sign_leaf(replace(proof, profile=opening), profile_sha256=opening.compute_sha256())

        self.alterations["profile"] = lambda each: (
            replace(each, rules=rules) if each.version == version else each
        )
        self.alterations["proof"] = alter_proof

    def alter_entry(self, step, alter_entry):
        """List the result of alter_entry instead of the entry of step, or omit the entry if it is None."""

        def alter_entries(entries):
            return list(filter(None, (alter_entry(each) if each.step == step else each for each in entries)))

        self.alterations["entries"] = lambda page: replace(page, entries=alter_entries(page.entries))
        return alter_entries

    def forge_entry(self, step, alter_entry):
        """Like alter_entry, but also sign the result. alter_entry must keep the score."""
        alter_entries = self.alter_entry(step, alter_entry)

        def alter_proof(proof):
            with self._cluster.create_client("operator") as client:
                end_step = proof.checkpoint.body.head.model_version
                entries = alter_entries(client.iterate_entries(proof.leaf.member_id, 0, end_step))
            rows = encode_rows([entry.step for entry in entries], convert_entries(entries))
            return self.sign_leaf(
                proof, entries_sha256=functools.reduce(extend_digest, rows, EMPTY_DIGEST).hex()
            )

        self.alterations["proof"] = alter_proof


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def __init__(self, upstream, alterations, *arguments):
        self._upstream, self._alterations = upstream, alterations
        super().__init__(*arguments)

    def forward_request(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {"Authorization": self.headers["Authorization"]}
        response = self._upstream.request(self.command, self.path, headers=headers, content=content)
        body, name = response.content, urlsplit(self.path).path.rpartition("/")[2]
        if response.is_success and name in self._alterations:
            value = msgspec.json.decode(body, type=RESPONSE_TYPES[name])
            body = msgspec.json.encode(self._alterations[name](value))
        self.send_response_only(response.status_code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = forward_request  # noqa: N815
