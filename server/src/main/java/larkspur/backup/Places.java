package larkspur.backup;

import larkspur.archive.StoreAddress;
import larkspur.backup.v1.PlaceTrial.Place;

/** A store's address as a message. It holds the store's keys, so it must be encrypted. */
final class Places {
    private Places() {}

    static Place of(StoreAddress address) {
        return Place.newBuilder()
                .setPlace(address.place())
                .setEndpoint(address.endpoint())
                .setRegion(address.region())
                .setAccessKey(address.accessKey())
                .setSecretKey(address.secretKey())
                .build();
    }

    static StoreAddress addressOf(Place place) {
        return new StoreAddress(
                place.getPlace(), place.getEndpoint(), place.getRegion(), place.getAccessKey(), place.getSecretKey());
    }
}
