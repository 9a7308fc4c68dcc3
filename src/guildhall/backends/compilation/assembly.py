"""The templates of LLVM instructions from which kernels are generated."""

# By size in bytes.
SCALAR_TYPES = {4: "float", 8: "double"}
_PREDICATES = {"eq": "oeq", "ne": "une", "lt": "olt", "le": "ole", "gt": "ogt", "ge": "oge"}
# {0}, {1} and {2} are the operands, and {last} is the result of the previous instruction.
INSTRUCTIONS = {
    **{name: [f"f{name} contract nsz {{floats}} {{0}}, {{1}}"] for name in ("add", "sub", "mul", "div")},
    **{
        name: [f"fcmp {predicate} {{floats}} {{0}}, {{1}}", "uitofp {flags} {last} to {floats}"]
        for name, predicate in _PREDICATES.items()
    },
    "maximum": ["call nsz {floats} @llvm.maximum({floats} {0}, {floats} {1})"],
    "minimum": ["call nsz {floats} @llvm.minimum({floats} {0}, {floats} {1})"],
    "abs": ["call {floats} @llvm.fabs({floats} {0})"],
    "sqrt": ["call {floats} @llvm.sqrt({floats} {0})"],
    "log": ["call {floats} @llvm.log({floats} {0})"],
    "clamp_min": ["fcmp olt {floats} {0}, {1}", "select {flags} {last}, {floats} {1}, {floats} {0}"],
    "clamp_max": ["fcmp ogt {floats} {0}, {1}", "select {flags} {last}, {floats} {1}, {floats} {0}"],
    "where": ["fcmp une {floats} {0}, zeroinitializer", "select {flags} {last}, {floats} {1}, {floats} {2}"],
    "shift_to_exponent": [
        "bitcast {floats} {0} to {bits}",
        "shl {bits} {last}, splat ({mantissa_bit_count})",
        "bitcast {bits} {last} to {floats}",
    ],
}
LOAD_VECTOR = ["load {floats}, ptr {0}, align 4"]
LOAD_FLOAT32 = ["load <{1} x float>, ptr {0}, align 4", "fpext <{1} x float> {last} to {floats}"]
BROADCAST = [
    "load <1 x {scalar}>, ptr {0}, align 4",
    "shufflevector <1 x {scalar}> {last}, <1 x {scalar}> poison, {integers} zeroinitializer",
]
ROW_ADDRESSES = [
    "fptosi {floats} {1} to {integers}",
    "mul {integers} {last}, splat (i32 {2})",
    "getelementptr {scalar}, ptr {0}, {integers} {last}",
]
ROW_ADDRESS = [
    "extractelement {floats} {1}, i32 0",
    "fptosi {scalar} {last} to i64",
    "getelementptr [{2} x {scalar}], ptr {0}, i64 {last}",
]
GATHER = [
    "call {floats} @llvm.masked.gather({pointers} align 4 {0}, {flags} splat (i1 true), {floats} poison)"
]
ADD_LANE_OFFSETS = ["getelementptr {scalar}, {pointers} {0}, {integers} <{1}>"]
ROW_OFFSET = [*ROW_ADDRESSES[:2], "extractelement {integers} {last}, i32 {0}", "zext i32 {last} to i64"]
PREFETCH = "call void @llvm.prefetch(ptr {0}, i32 0, i32 3, i32 1)"
SHUFFLE = ["shufflevector {floats} {0}, {floats} {1}, {integers} <{2}>"]
SCATTER = "call void @llvm.masked.scatter({floats} {0}, {pointers} align 4 {1}, {flags} splat (i1 true))"
HORIZONTAL = {
    "add": "call reassoc {scalar} @llvm.vector.reduce.fadd({scalar} -0.0, {floats} {0})",
    "maximum": "call nsz {scalar} @llvm.vector.reduce.fmaximum({floats} {0})",
}
SPLAT = ["insertelement <1 x {scalar}> poison, {scalar} {last}, i32 0", BROADCAST[1]]
SELECT_SAMPLES = ["select {flags} %is_sample, {floats} {0}, {floats} zeroinitializer"]
SHUFFLE_ROW = ["shufflevector {floats} {0}, {floats} poison, <{1} x i32> <{2}>"]
ADD_TO_ROW = ["load {0}, ptr {1}, align 4", "fadd {0} {last}, {2}"]
# Adds the lanes of {1} that hold a sample to the float {0}.
SUM_LANES = [
    "select {flags} %is_sample, {floats} {1}, {floats} zeroinitializer",
    "call reassoc {scalar} @llvm.vector.reduce.fadd({scalar} {0}, {floats} {last})",
]
