// Signs a profile statement with the member's key file. The key stays in this page's memory, and is never stored or sent.
// accounting/control/member_keys.py defines the signed bytes.

import { InputError } from "./errors.js";

const MAX_KEY_FILE_BYTES = 1 << 16;
const ALGORITHM = "Ed25519";
// The PKCS #8 encoding of an Ed25519 key is this prefix and the seed.
const PKCS8_PREFIX = "302e020100300506032b657004220420";
const CERTIFICATE_NAMES = ["recovery_key", "signing_key", "sequence", "signature"];
// `guildhall key create` writes TOML whose values are also JSON.
const ASSIGNMENT_PATTERN = /^(\w+) *= *(".*"|\d+) *\r?$/gm;
const FILE_ADVICE = "Choose the file whose name ends in .signing.key.";
const DAMAGED_TEXT = "This key file is damaged. Choose an intact copy.";

const decodeHex = (text) => Uint8Array.from(text.match(/../g), (pair) => parseInt(pair, 16));
const encodeHex = (buffer) => [...new Uint8Array(buffer)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
const encodeMessage = (statement) => new TextEncoder().encode(`guildhall profile\n${statement}`);

// context is the member's signing context. Throws InputError unless file has the member's current signing key.
export async function readSigningKey(file, context) {
  const fields = await readFields(file);
  if (!/^[0-9a-f]{64}$/.test(fields.private_key)) throw new InputError(`This is not a key file. ${FILE_ADVICE}`);
  if (!CERTIFICATE_NAMES.every((name) => name in fields)) {
    throw new InputError(`This is the recovery key, which belongs offline. ${FILE_ADVICE}`);
  }
  const current = context.signed_profile.certificate;
  const isMembers = fields.cooperative === context.terms.cooperative && fields.member_id === context.terms.member_id;
  if (!isMembers || fields.recovery_key !== current.recovery_key) {
    throw new InputError(`This key is not registered for ${context.terms.member_id} in this cooperative.`);
  }
  if (fields.sequence < current.sequence) throw new InputError("This key was replaced. Choose the newer key file.");
  const encodedKey = decodeHex(PKCS8_PREFIX + fields.private_key);
  const privateKey = await crypto.subtle.importKey("pkcs8", encodedKey, ALGORITHM, false, ["sign"]).catch(() => {
    throw new InputError("This browser cannot sign with Ed25519. Use a current version.");
  });
  const certificate = Object.fromEntries(CERTIFICATE_NAMES.map((name) => [name, fields[name]]));
  const signature = encodeHex(await crypto.subtle.sign(ALGORITHM, privateKey, encodeMessage("")));
  const certifiedMessage = new TextEncoder().encode(`guildhall signing key\n${fields.signing_key}\n${fields.sequence}`);
  const results = await Promise.all([
    isOwnSignature(certificate, { statement: "", signature }),
    isValidSignature(fields.recovery_key, fields.signature, certifiedMessage),
  ]).catch(() => [false]);
  if (results.includes(false)) throw new InputError(DAMAGED_TEXT);
  return { privateKey, certificate };
}

async function readFields(file) {
  try {
    const text = await file.slice(0, MAX_KEY_FILE_BYTES).text();
    return Object.fromEntries(
      [...text.matchAll(ASSIGNMENT_PATTERN)].map(([, name, value]) => [name, JSON.parse(value)]),
    );
  } catch {
    return {};
  }
}

// Returns the text to sign. Its rules and version are the draft's, and it copies only named values from the service.
export function createStatement(context, draft) {
  const { terms } = context;
  const skills = [...new Set(draft.rules.flatMap((rule) => rule.skill ?? []))].sort();
  const probes = new Map(Object.entries(context.probes));
  return JSON.stringify({
    purpose: "edit",
    cooperative: terms.cooperative,
    member_id: terms.member_id,
    version: draft.baseVersion + 1,
    rules: draft.rules,
    probes: Object.fromEntries(skills.map((skill) => [skill, probes.get(skill)])),
    model_digest: terms.model_digest,
    first_model_version: terms.first_model_version,
    restore_step: terms.restore_step,
    sequence: Math.max(Date.now(), JSON.parse(context.signed_profile.statement).sequence + 1),
  });
}

// Returns the signed_profile of an edit.
export async function signStatement({ privateKey, certificate }, statement, context) {
  // A sequence that the service has invented would make this statement outrank the member's later ones.
  if (JSON.parse(statement).sequence > Date.now() && !(await isOwnSignature(certificate, context.signed_profile))) {
    throw new InputError("The last signature is dated in the future. Check this computer's clock.");
  }
  const signature = await crypto.subtle.sign(ALGORITHM, privateKey, encodeMessage(statement));
  return { certificate, statement, signature: encodeHex(signature) };
}

function isOwnSignature(certificate, { statement, signature }) {
  return isValidSignature(certificate.signing_key, signature, encodeMessage(statement));
}

async function isValidSignature(key, signature, message) {
  const publicKey = await crypto.subtle.importKey("raw", decodeHex(key), ALGORITHM, false, ["verify"]);
  return crypto.subtle.verify(ALGORITHM, publicKey, decodeHex(signature), message);
}
