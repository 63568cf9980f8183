package dev.shardlog.simulator.names;

import dev.shardlog.simulator.jobs.JobScene;

/** The ways in which the name {@code shop} comes to stand for another index. {@code next} exists beforehand. */
enum NameTakeover {
    SWAP,
    SWAP_AND_DELETE,
    REPLACE_BY_ALIAS,
    DELETE_THEN_ALIAS,
    DELETE,
    DELETE_AND_CREATE;

    private static final String ADD = "{'add':{'index':'next','alias':'shop'}}";

    /** The index that the name stands for at first. */
    String first() {
        return this == SWAP || this == SWAP_AND_DELETE ? "first" : "shop";
    }

    void prepare(JobScene scene) {
        scene.ask("PUT /" + first(), first().equals("shop") ? "" : "{'aliases':{'shop':{}}}");
        scene.ask("PUT /next", "");
    }

    void carryOut(JobScene scene) {
        switch (this) {
            case SWAP -> change(scene, ADD + ",{'remove':{'index':'first','alias':'shop'}}");
            case SWAP_AND_DELETE, REPLACE_BY_ALIAS ->
                change(scene, ADD + ",{'remove_index':{'index':'" + first() + "'}}");
            case DELETE_THEN_ALIAS -> {
                scene.ask("DELETE /shop", "");
                change(scene, ADD);
            }
            case DELETE -> scene.ask("DELETE /shop", "");
            case DELETE_AND_CREATE -> {
                scene.ask("DELETE /shop", "");
                scene.ask("PUT /shop", "");
            }
        }
    }

    private static void change(JobScene scene, String actions) {
        scene.ask("POST /_aliases", "{'actions':[" + actions + "]}");
    }
}
