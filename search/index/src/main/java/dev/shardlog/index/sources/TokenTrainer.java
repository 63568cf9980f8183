package dev.shardlog.index.sources;

import dev.shardlog.documents.writes.TokenTable;
import java.util.List;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/** Chooses {@link Tokens} in rounds. Each cuts samples by the last one's, and keeps the commonest of those and of their neighbouring pairs. */
final class TokenTrainer {
    private static final int ROUNDS = 10;

    /** The table grows until this round, and the later ones only better it. */
    private static final int FULL_AT = 7;

    private static final int BYTES_PER_TOKEN = 128;
    private static final int LEAST_USES = 3;

    private TokenTrainer() {}

    static Tokens trainOn(List<byte[]> samples) {
        int most = TokenTable.CODES - TokenTable.SINGLES;
        Tokens tokens = new Tokens(new TokenTable(new long[0]));
        int next = 0;
        for (int round = 1; round <= ROUNDS; round++) {
            int wanted = Math.min(most, most * round / FULL_AT);
            LongIntHashMap uses = new LongIntHashMap();
            int[] ofCodes = new int[TokenTable.CODES];
            for (int bytes = 0, taken = 0; bytes < BYTES_PER_TOKEN * wanted && taken < samples.size(); taken++) {
                byte[] sample = samples.get(next++ % samples.size());
                count(tokens, sample, ofCodes, uses, round < ROUNDS);
                bytes += sample.length;
            }
            for (int code = TokenTable.SINGLES; code < ofCodes.length; code++) {
                uses.addTo(tokens.table().token(code), ofCodes[code]);
            }
            tokens = commonest(uses, wanted);
        }
        return tokens;
    }

    private static void count(Tokens tokens, byte[] sample, int[] ofCodes, LongIntHashMap ofPairs, boolean joins) {
        long before = 0;
        for (int at = 0; at < sample.length; at += TokenTable.lengthOf(before)) {
            int code = tokens.codeAt(sample, at);
            long token = tokens.table().token(code);
            ofCodes[code]++;
            int first = TokenTable.lengthOf(before);
            int both = first + TokenTable.lengthOf(token);
            if (joins && at > 0 && both <= TokenTable.LONGEST) {
                ofPairs.addTo(TokenTable.tokenOf(before | (token << (Byte.SIZE * first)), both), 1);
            }
            before = token;
        }
    }

    private static Tokens commonest(LongIntHashMap uses, int wanted) {
        LongArrayList candidates = new LongArrayList();
        for (LongIntHashMap.LongIntCursor each : uses) {
            if (each.value >= LEAST_USES) {
                candidates.add(each.key);
            }
        }
        // The map's order differs from run to run, and must not break ties.
        candidates.sort();
        LongArrayList byUses = new LongArrayList(candidates.size());
        for (int place = 0; place < candidates.size(); place++) {
            byUses.add(((long) -uses.get(candidates.get(place)) << Integer.SIZE) | place);
        }
        byUses.sort();
        boolean[] taken = new boolean[Tokens.SLOTS];
        LongArrayList chosen = new LongArrayList(wanted);
        for (int rank = 0; rank < byUses.size() && chosen.size() < wanted; rank++) {
            long token = candidates.get((int) byUses.get(rank));
            if (!taken[Tokens.slotOf(token)]) {
                taken[Tokens.slotOf(token)] = true;
                chosen.add(token);
            }
        }
        return new Tokens(new TokenTable(chosen.toArray()));
    }
}
